"""A valid revocation is saved (CMD-1, MORE-1), and beats never wait for it (FLT-9).

A plain version has 3,000 files with the same few bytes, as a data set's labels or markers may. It is revoked on a sound
cluster of three replicas.
Right: it is revoked, about as soon as any other. Today each leader in turn stands still for so long that it is deposed,
`keel revoke` exits 1 after 30 s with nothing saved, and the version is still delivered.
Cause: `stopping._revoke` calls `others_naming` and `Tally.hit` for each file, over all its twins: the square of their
number, in one step on the leader's event loop.
Control: a version of 3,000 different files is revoked.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import require

FILES = 3000


def check(lab):
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:

        def revoked(name, content):
            folder, target = lab.folder(), f"pkg:generic/{name}@1"
            for number in range(FILES):
                (folder / f"{number}.txt").write_text(content(number))
            names = (it.name for it in folder.iterdir())
            site.admin.keel("publish", "--as", target, *names, cwd=folder).ok(
                "cannot judge: a publish"
            )
            result = site.try_revoke(target)
            within(40, lambda: all(it.healthy() for it in site.authorities))
            time.sleep(2)
            return result, site.client().keel("fetch", target, "--to", lab.folder()).code

        control, code = revoked("control", str)
        require((control.code, code) == (0, 3), "cannot judge: the control was not revoked")
        result, code = revoked("labels", lambda _: "cat")
    figure = f"keel revoke exits {result.code} after {result.seconds:.0f} s (the control: {control.seconds:.1f} s), and a later fetch {code}"
    require((result.code, code) == (0, 3), figure)
    return figure


run(check)
