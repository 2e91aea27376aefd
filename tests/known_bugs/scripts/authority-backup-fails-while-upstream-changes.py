"""Holds if `keel backup` succeeds while intake keeps following an upstream that changes.

docs/reference.md: it copies "the running authority's catalog and files". One upstream project
gains a wheel every second, as during a release, and copying the catalog takes three seconds, as
a large one takes minutes. Nothing is lost, revoked or down.

Today each attempt copies the catalog, and then asks for the project's page as that version names
it. The replica has that blob still, but no longer gives it. After three attempts: "no backup was
made".
Control: the backup works over the same slow link while upstream is quiet.
"""

import itertools
import threading
import time

from lib.authority_kit import Site
from lib.product import Answer, Lab, Proxy, Request, StaticRegistry, get, require, run_check, wheel

TRIES = 3


class SlowCatalog(Proxy):
    def answer(self, request: Request) -> Answer:
        answer = super().answer(request)
        if request.target.startswith("/v1/catalog"):
            answer.chunks = list(answer.chunks)
            time.sleep(3)
        return answer


def check(lab: Lab) -> str:
    folder = lab.folder()
    upstream = StaticRegistry(lab, [first := wheel(folder, "busy", "1.0")])
    arguments = ["--signers", "0", "--upstream", f"pypi={upstream.pypi}", "--refresh", "1"]
    with Site(lab, mirrors=1, arguments=arguments) as site:
        replica = site.authorities[0]
        (machine := site.client()).run("true").ok("cannot judge: the agent")
        require(get(f"{machine.agent_url}/pypi/simple/busy/", timeout=30)[0] == 200, "cannot judge: no listing")
        machine.fetch(first).delivered("cannot judge: a fetch from upstream")
        slow, detour = SlowCatalog(lab, replica), site.config(replica).with_name("detour.toml")
        detour.write_text(site.config(replica).read_text().replace(replica.url, slow.url))
        site.admin.keel("backup", folder / "backup", "--config", detour).ok("cannot judge: a quiet backup")

        def release() -> None:
            for number in itertools.count(1):
                upstream.add(wheel(folder, "busy", f"1.{number}"))
                time.sleep(1)

        threading.Thread(target=release, daemon=True).start()
        site.await_version(site.status_of(replica)["version"] + 2, [replica])
        results = [site.admin.keel("backup", folder / "backup", "--config", detour) for _ in range(TRIES)]
        print(*(it.text.strip() for it in results), sep="\n")
    failed = sum(it.code != 0 for it in results)
    figure = f"{failed} of {TRIES} backups fail while one upstream project gains files"
    require(not failed, figure)
    return figure


run_check(check)
