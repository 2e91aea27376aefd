"""`keel publish` must save all its files or none, also if it and the leader die together (CMD-4).

One call publishes 9,000 files as one version. Once the first of its parts is saved, the command and the replica are
killed, as by a power cut of their machine, and the replica is started again.
Right: the version has all the files or none. Today `keel fetch` of it exits 0 with only some, and goes on doing so.
Cause: a publish of over 2,000 files is saved in parts that are visible at once (`sequencer._take_part`). The next
leader has only a reservation, which it lets expire (`Reservations.expire`), and neither finishes nor undoes them.
Control: an undisturbed publish of the same size gives all its files.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import require, wait_for

FILES = 9000


def check(lab):
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        replica = site.authorities[0]

        def publishing(name):
            folder = lab.folder()
            for number in range(FILES):
                (folder / f"{number}.txt").write_text(f"{name} {number}")
            words = (
                lab.keel,
                "publish",
                *(it.name for it in folder.iterdir()),
                "--as",
                f"pkg:generic/{name}@1",
            )
            return subprocess.Popen(
                words, cwd=folder, env=site.admin.env, stdout=subprocess.DEVNULL
            )

        def fetched(name):
            result = site.client().keel(
                "fetch", f"pkg:generic/{name}@1", "--to", to := lab.folder()
            )
            require(
                result.code in (0, 5),
                f"cannot judge: a fetch exits {result.code}: {result.text[-200:]}",
            )
            return len([*to.iterdir()])

        require(
            publishing("control").wait(120) == 0 and fetched("control") == FILES,
            "cannot judge: an undisturbed publish",
        )
        command = publishing("data")
        before = site.status_of(replica)["version"]
        wait_for(
            lambda: site.status_of(replica).get("version", 0) > before,
            90,
            "cannot judge: nothing was saved",
            every=0.002,
        )
        command.kill()
        replica.kill()
        replica.start()
        replica.wait_healthy()
        time.sleep(3)
        within(70, lambda: fetched("data") in (0, FILES), every=20)
        count = fetched("data")
    require(
        count in (0, FILES),
        f"over a minute after the interrupted publish, keel fetch exits 0 with {count} of its {FILES} files",
    )
    return f"{count} of {FILES} files"


run(check)
