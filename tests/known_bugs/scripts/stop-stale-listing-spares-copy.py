"""Holds if a stop of a new release reaches its bytes, although the catalog's listing of the project is older than that release.

Right: `keel revoke` finds the release upstream, and its copy under another name is refused at once; for an advisory, intake "asks for
each such project, the latest stop first". Promises: STOP-5, IN-19, P3, CMD-7.
Trigger: the project was listed before the release, and intake has not looked since. With a feed of changes, as PyPI and npm have,
that lasts until the project's turn, at one project in 30 s, if the release came while intake was restarting.
Cause: client/writer/stopping.py has a listed project looked at `again` only for `--all-versions`. intake/index.py hurries only
projects that are not listed, and intake/unlisted.py, `_stops_of`, skips all that have files, "since their stopped files get listed".
Control: projects that had not been listed.
"""

import json
import re
import sys
import time
import xmlrpc.client
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index, record
from intake_kit import becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    names = "control-revoked", "control-advised", "revoked", "advised"
    others = [marked_wheel(lab, f"other{it}", "1.0", "public") for it in range(20)]
    public, bad, copies = (
        public_index(lab, *others, *(marked_wheel(lab, it, "1.0", "public") for it in names)),
        {},
        {},
    )
    events: list[list] = []

    def changes(request):
        if request.path == "/pypi":
            arguments, _ = xmlrpc.client.loads(request.body)
            return (
                200,
                {},
                xmlrpc.client.dumps(
                    (events[arguments[0] :] if arguments else len(events),), methodresponse=True
                ).encode(),
            )
        return None

    public.hook = changes
    with Cluster(
        lab, mirrors=1, arguments=["--upstream", f"pypi={public.url}/simple", "--feed", public.feed]
    ) as cluster:
        cluster.client().fetch(*others).delivered("cannot judge: the first fetch")
        desk = Desk(lab, cluster, public)
        for name in names[2:]:
            desk.client.run("pip", "index", "versions", name).ok("cannot judge: a listing")
        (intake,) = cluster.having("intake")
        intake.kill()
        for name in names:
            bad[name] = it = marked_wheel(lab, name, "2.0", "malware")
            (path := it.path.with_name(f"copy{it.path.name}")).write_bytes(it.data)
            copies[name] = replace(it, name=f"copy{name}", path=path)
            public.add(it), public.add(copies[name])
            events.append([name, "2.0", 0, "new release", len(events) + 1])
        settings = Path(next(it for it in intake.command if it.endswith(".toml")))
        kept = re.sub(r"(?m)^\[intake\.changes\]\n", "", settings.read_text())
        settings.write_text(
            f"{kept}\n[intake.changes]\npypi = {json.dumps(public.url + '/pypi')}\n"
        )
        intake.start(), intake.wait_healthy()
        time.sleep(cluster.max_age + 2)
        public.records += [record(at, name, "2.0") for at, name in enumerate(names[1::2])]
        codes = {name: cluster.try_revoke(bad[name]).code for name in names[::2]}
        began = time.monotonic()
        for name in names[:2]:
            require(
                becomes(lambda: fetch_code(cluster, copies[name]) == REVOKED, 20),
                f"cannot judge: the copy of {name} is fetched",
            )
        faults = [f"`keel revoke` exits {codes['revoked']} for a release that upstream lists"] * (
            codes["revoked"] != 0
        )
        for name in names[2:]:
            if not becomes(
                lambda: fetch_code(cluster, copies[name]) == REVOKED, began + 60 - time.monotonic()
            ):
                faults.append(
                    f"the copy of the {name} release is fetched after 60 s, with a max-age of 10 s"
                )
    return verdict(faults, 3, "things go wrong for a release that is newer than its listing")


run_check(check)
