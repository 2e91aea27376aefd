"""A fetch of a version that one call publishes must give all its files or none (CMD-4, CMD-5).

Trigger: no fault. One call publishes 15,000 files as one version, and a machine fetches that version meanwhile.
The fetch exits 0 with only some thousands of them. If the command or the leader dies, that lasts 5 s more, or for the outage.
Cause: a publish of over 2,000 files is saved in parts, and readers see each at once (`sequencer._take_part`).
Control: once the publish has ended, a fetch gives all the files.
"""

import hashlib
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site
from product import require, wait_for

FILES = 15000


def check(lab):
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        for name in ("undisturbed", "interrupted"):
            folder, target = lab.folder(), f"pkg:generic/{name}@1"
            names = [f"{number:05}" for number in range(FILES)]
            for each in names:
                (folder / each).write_text(name + each)

            def fetched():
                result = site.client().keel("fetch", target, "--to", to := lab.folder())
                return len([*to.iterdir()]) if result.code == 0 else 0

            words = lab.keel, "publish", *names, "--as", target
            command = subprocess.Popen(
                words, cwd=folder, env=site.admin.env, stdout=subprocess.DEVNULL
            )
            wait_for(
                lambda: (
                    site.mirrors[0].get(
                        "/blobs/sha256/" + hashlib.sha256((name + names[0]).encode()).hexdigest()
                    )[0]
                    == 200
                ),
                90,
                "cannot judge: nothing was saved",
                every=0.003,
            )
            if name == "interrupted":
                command.kill()
            count = fetched()
            wait_for(
                lambda: fetched() == FILES, 60, "cannot judge: the publish did not end", every=3
            )
            require(
                count in (0, FILES),
                f"during an {name} publish, keel fetch exits 0 with {count} of the version's {FILES} files",
            )
    return "all or none"


run(check)
