"""An install that is refused for a revoked package should exit 3, and `--json` should have the refusal (CMD-6, CMD-9).

The install goes to pip, since a line is not pinned. The revoked version is pinned by a constraint file, by a dependency, or with another
spelling. keel prints "refused ... revoked" and exits 1, as for a typing error, so no job can tell the two apart.
Cause: the listing leaves the version out, and _needed (agent/launches.py) counts that as a refusal only if the command's plan has a pin
with the very same text. The plan is a guess, which also passes over any file below /dev/shm.
Control: the plain pin on pip's command line exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import REVOKED, require, run_check

CASES = {
    "a constraint": "-c constraints.txt\nlib\n",
    "a dependency's pin": "top==1.0\n",
    "the pin 1.1.0": "lib==1.1.0\nother\n",
}


def check(lab):
    bad, top = (
        any_wheel(lab.folder(), "lib", "1.1"),
        any_wheel(lab.folder(), "top", requires=["lib==1.1"]),
    )
    with site(
        lab, any_wheel(lab.folder(), "lib", "1.0"), bad, top, any_wheel(lab.folder(), "other")
    ) as here:
        here.cluster.client().fetch(bad).delivered("cannot judge: a first fetch")
        here.cluster.revoke(bad)
        machine, faults = here.machine("uv"), []
        machine.client.run("pip", "install", "--target", lab.folder(), "lib==1.1", "other").expect(
            REVOKED, "cannot judge: the control"
        )
        for case, lines in CASES.items():
            result = machine.install(
                write(
                    lab.folder("project"),
                    {"requirements.txt": lines, "constraints.txt": "lib==1.1\n"},
                )
            )
            print(result.text)
            faults += [f"{result.code} for {case}"] * (result.code != REVOKED)
    require(not faults, f"keel install of a revoked version exited {', '.join(faults)}")
    return "exit 3"


run_check(check)
