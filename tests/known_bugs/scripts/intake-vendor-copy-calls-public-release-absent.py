"""Holds if a public release is never called missing because a vendor's index has an older copy of its project.

Right: the project goes to the default upstream when "a release that it lacks is asked for". If that cannot be asked, the release
is unavailable, and installs once it can. Promises: IN-14, IN-3, CMD-7.
Triggers: `npm ci` or `keel install` of a lockfile that names the public registry; a fetch while the public index is down; and
any fetch in the hour after that one.
Cause: intake/admission.py, `_admit_or_hand_back`, always says `asked_there=False`, so npm's projects never move for a file, and
it turns a failed handover into "absent". intake/registry.py, `names`, gives an outage as "no list of names", for which
intake/copies.py calls the project the vendor's own for OWN_SECONDS.
Control: a library of which the vendor has no copy, and one that is first asked for after the outage.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import Site, npm_package, verdict, write
from intake2_kit import marked_wheel, public_index
from intake_kit import Upstream, becomes, fetch_code
from product import UNLISTED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    js = {
        it: [npm_package(lab.folder(), it, version) for version in ("1.0.0", "2.0.0")]
        for it in ("control", "by-npm", "by-keel")
    }
    py = {
        it: [marked_wheel(lab, it, version, "public") for version in ("1.0", "2.0")]
        for it in ("control", "certs")
    }
    public = public_index(
        lab,
        npm_package(lab.folder(), "ms"),
        *(it for both in (*js.values(), *py.values()) for it in both),
    )
    vendor, faults = (
        Upstream(lab, js["by-npm"][0], js["by-keel"][0], py["control"][0], py["certs"][0]),
        [],
    )
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=[*public.options(), *vendor.options("vendor")]
    ) as cluster:
        for name in js:
            project = write(lab.folder(), {"package.json": {"dependencies": {name: "2.0.0"}}})
            Site(lab, cluster, public).machine().lock(project)
            machine = Site(lab, cluster, public).machine()
            result = (
                machine.install(project)
                if name == "by-keel"
                else machine.client.run("npm", "ci", cwd=project)
            )
            if not js[name][1].installed_in(project):
                require(
                    name != "control", f"cannot judge: the control's `npm ci` exits {result.code}"
                )
                print(result.text.strip()[-300:])
                faults.append(
                    f"`{'keel install' if name == 'by-keel' else 'npm ci'}` exits {result.code}"
                )
        fetch_code(cluster, py["certs"][0])
        public.outage = 503, {}, b""
        faults += ["a fetch during an outage exits 5"] * (
            fetch_code(cluster, py["certs"][1]) == UNLISTED
        )
        public.outage = None
        if not becomes(lambda: fetch_code(cluster, py["certs"][1]) == 0, 75):
            faults.append(f"75 s after the outage it exits {fetch_code(cluster, py['certs'][1])}")
        codes = [fetch_code(cluster, it) for it in py["control"]]
        require(codes == [0, 0], f"cannot judge: the control's fetches exit {codes}")
    return verdict(faults, 4, "requests for a public release are told that it does not exist")


run_check(check)
