"""Holds if a name moves to the team's upstream when a lockfile asks for it there, as it does for a
listing.

docs/intake.md: "A name moves from the default upstream to a named one when an installer asks for
it there, unless a file admitted under it is unrevoked." Here the public project was only listed,
before the team had its own. Today `npm ci` with the team's address is refused. If the stranger
has that version too, the attempt itself admits the stranger's file, and the name can then never
move. An install without a lockfile moves such a name, but now and then not within a second of
the listing. Control: without keel, the team's package installs.
"""

import shutil
from pathlib import Path

from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, tarball
from lib.reportkit import said, site

THEIRS = {"control": "1.0.0", "other-version": "0.1.0", "same-version": "1.0.0"}


def check(lab: Lab) -> str:
    public, team = Upstream(lab, *(tarball(lab.folder(), *it, padding=9) for it in THEIRS.items())), Upstream(lab)
    wrong = []
    with site(lab, *team.options("team"), plain=public) as s:

        def installs(project: Path, command: str, **options: object) -> bool:
            shutil.rmtree(project / "node_modules", ignore_errors=True)
            (project / ".npmrc").write_text(f"registry={team.npm}\n")
            result = s.run("npm", command, cwd=project, on=s.new_machine(), **options)
            print(command, said(result, 250))
            return result.code == 0 and not next(project.glob("node_modules/*/padding.bin")).stat().st_size

        for name in THEIRS:
            s.run("npm", "view", name).ok("cannot judge: someone looks whether the name is free")
            team.add(tarball(lab.folder(), name, "1.0.0"))
            project = s.project("npm", {name: "1.0.0"})
            if name == "control":
                wrong += ["an install without a lockfile fails"] * (not installs(project, "install"))
                continue
            require(installs(project, "install", keel=False), "cannot judge: the lockfile")
            wrong += [f"{name}: npm ci fails"] * (not installs(project, "ci"))
            wrong += [f"{name}: so does every later install"] * (not installs(s.project("npm", {name: "1.0.0"}), "install"))
    figure = f"{len(wrong)} of 5 installs of the team's packages fail: {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
