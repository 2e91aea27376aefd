"""Holds if input that keel can see to be wrong fails the install before the tree changes.

- requirements.txt still has the markers of a merge conflict, which pip refuses. Today keel takes
  each marker for a source tree and installs the pins of both sides. Then pip fails, or with
  --ignore-scripts keel exits 0.
- package-lock.json has a wrong hash for a package with an install script. Today keel compares no
  hash for those. It changes the other packages and deletes the old copy, and only then npm
  fails, so the tree is broken.
Control: a wrong hash for a package without scripts fails, and leaves the tree as it was.
"""

import json

from lib.install_kit import any_wheel, npm_package, site, verdict, write
from lib.product import Lab, require, run_check

VERSIONS = "['plain', 'scripted'].map(it => require(it).VERSION).join()"


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    ours, theirs = any_wheel(folder, "ours"), any_wheel(folder, "theirs")
    packages = [npm_package(folder, "plain", it) for it in ("1.0.0", "2.0.0")]
    packages += [npm_package(folder, "scripted", it, scripts={"install": "true"}) for it in ("1.0.0", "2.0.0")]
    with site(lab, ours, theirs, *packages) as here:
        machine = here.machine(npm_config_fetch_retries="0", PIP_CONFIG_FILE="/dev/null")

        def is_kept_with_wrong_hash(name: str) -> bool:
            project = lab.folder("project")
            for version in ("1.0.0", "2.0.0"):
                machine.lock(
                    write(
                        project, {"package.json": {"name": "app", "dependencies": dict.fromkeys(("plain", "scripted"), version)}}
                    )
                )
                if version == "1.0.0":
                    machine.install(project).ok("cannot judge: the first install")
            lock = json.loads((project / "package-lock.json").read_text())
            lock["packages"][f"node_modules/{name}"]["integrity"] = f"sha512-{'A' * 86}=="
            print((result := machine.install(write(project, {"package-lock.json": lock}))).text.strip()[-300:])
            return result.code > 0 and machine.node(project, VERSIONS) == "1.0.0,1.0.0"

        require(is_kept_with_wrong_hash("plain"), "cannot judge: it fails for a plain package too")
        if not is_kept_with_wrong_hash("scripted"):
            faults.append("a wrong hash of a package with scripts breaks the tree")
        conflict = "<<<<<<< HEAD\nours==1.0\n=======\ntheirs==1.0\n>>>>>>> branch\n"
        for options in ([], ["--ignore-scripts"]):
            project = write(lab.folder("project"), {"requirements.txt": conflict})
            print((result := machine.install(project, *options)).text.strip()[-300:])
            if result.code == 0 or theirs.installed_in(project / ".venv"):
                faults.append(f"a merge conflict is installed, with exit {result.code} {options}")
    return verdict(faults, 3, "bad inputs change the tree")


run_check(check)
