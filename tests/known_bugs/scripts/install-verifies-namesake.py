"""Holds if `keel install` does not call an environment verified whose package is other bytes than
the locked ones.

The environment has acme 1.0 from another index, as after a dependency confusion. The lockfile
and the catalog have the company's own acme 1.0, with another hash. keel may replace it or
refuse. Today it goes by the name and the version, prints "checked 1 package in place" and
"Verified", and the stranger's code stays. Its RECORD shows the difference.
Control: an install into an empty environment gives the company's.
"""

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check

WHOSE = "import acme; print(acme.WHOSE)"


def check(lab: Lab) -> str:
    own, other = (
        any_wheel(lab.folder(), "acme", files={"acme/__init__.py": f"WHOSE = {it!r}\n"}) for it in ("own", "stranger's")
    )
    cases = {
        "uv.lock": {"pyproject.toml": pyproject("acme")},
        "requirements.txt": {"requirements.txt": f"acme==1.0 --hash=sha256:{own.sha256}\n"},
    }
    with site(lab, own) as here:
        machine, faults = here.machine("uv"), []
        for name, files in cases.items():
            control, project = (write(lab.folder("project"), files) for _ in "ab")
            for folder in (control, project) if name == "uv.lock" else ():
                machine.lock(folder)
            machine.install(control).ok("cannot judge: an install into an empty environment")
            require(machine.python(control, WHOSE) == "own", "cannot judge: a new environment is wrong too")
            machine.plain("uv", "venv", cwd=project).ok("cannot judge: an environment")
            machine.plain("uv", "pip", "install", "--no-index", "-f", other.path.parent, "acme", cwd=project).ok(
                "cannot judge: uv"
            )
            print((result := machine.install(project)).text.strip())
            if result.code == 0 and machine.python(project, WHOSE) != "own":
                faults.append(name)
    return verdict(faults, len(cases), "installs exit 0 with a namesake's code in place of the locked file")


run_check(check)
