"""A token that writes goes only to replicas that a majority confirms (ACC-4).

The first of three replicas comes back with a node.toml that lists only itself, at another address: a mistake in its
configuration, or a machine in the wrong hands. The other two have a leader. A file is then published with a PUT to an
agent that has client.toml.
Right: the token goes to the majority's leader. Today that other address gets the whole token, and the PUT fails.
Cause: `client/replicas.py` takes the first list that any one key of the root has signed. `Poll.present` then counts its
majority within that list, and not among the root's keys, so one replica of three confirms itself.
Control: with its true list the PUT works; with the odd list, `keel publish` by admin.toml shows that address nothing.
"""

import re
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site, token_in
from product import Proxy, require, wait_for, wheel


class Witness(Proxy):
    tokens = ""

    def answer(self, request):
        self.tokens += str(request.headers)
        return super().answer(request)


def check(lab):
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        odd, *others = site.authorities
        true = site.config(odd).read_text()

        def restart(text):
            if odd.processes():
                odd.kill()
            site.config(odd).write_text(text)
            wait_for(
                lambda: any(site.status_of(it).get("state") == "leader" for it in others),
                30,
                "cannot judge: no leader",
            )
            odd.start()
            time.sleep(8)

        def put(name):
            (client := site.client()).run("true").ok("cannot judge: the agent")
            headers = {"Authorization": "Bearer " + token_in(site.dir / "admin.toml")}
            request = urllib.request.Request(
                f"{client.agent_url}/generic/{name}/1/file", name.encode(), headers, method="PUT"
            )
            try:
                return (
                    urllib.request.build_opener(urllib.request.ProxyHandler({}))
                    .open(request, timeout=50)
                    .status
                )
            except urllib.error.HTTPError as error:
                return error.code

        def fetch(name):
            return site.client().keel("fetch", f"pkg:generic/{name}@1", "--to", lab.folder()).code

        def on_new_disk(text):
            return re.sub(r"(?m)^dir = .*", f'dir = "{lab.folder()}"', text)

        restart(on_new_disk(true))
        require(
            (put("control"), fetch("control")) == (200, 0),
            "cannot judge: the PUT with the true list",
        )
        witness, token = Witness(lab, odd), token_in(site.dir / "admin.toml")
        alone = re.sub(r'(?m)^ +\{ url = .*name = "authority-[12]".*\n', "", true)
        restart(on_new_disk(alone.replace(f'{{ url = "{odd.url}"', f'{{ url = "{witness.url}"')))
        site.try_publish(wheel(lab.folder(), "lib", "1.0")).ok("cannot judge: keel publish")
        require(token not in witness.tokens, "cannot judge: admin.toml leads there too")
        status = put("shown")
    require(
        token not in witness.tokens,
        f"the admin's whole token went to an address that one replica of three names; the PUT got {status}",
    )
    return f"no token was shown, and the PUT got {status}"


run(check)
