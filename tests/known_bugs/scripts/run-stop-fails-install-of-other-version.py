"""Holds if a running `uv sync` of lib 1.0 succeeds when lib 1.1 is revoked meanwhile (P5).

The machine's cache has both versions. uv has found 1.0 there, and waits for another download.
Today the stop erases every version of the project from the cache, so uv then fails with "failed
to read directory", exit 2, though all that it wants is allowed. Control: when an unrelated
cached package is revoked at the same moment, it succeeds.
"""

import threading
import time
from pathlib import Path

from lib.install_kit import any_wheel, pyproject, write
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, said, site


def check(lab: Lab) -> str:
    plain, folder = Plain(lab), lab.folder()
    used, newer, unrelated = any_wheel(folder, "lib"), any_wheel(folder, "lib", "1.1"), any_wheel(folder, "unrelated")
    for each in (used, newer, unrelated, any_wheel(folder, "slow-a"), any_wheel(folder, "slow-b")):
        plain.add_pypi(each.name, each.path.name, each.data)
    with site(lab, plain=plain) as here:

        def locked(*needs: str) -> Path:
            project = write(lab.folder("project"), {"pyproject.toml": pyproject(*needs)})
            here.run("uv", "lock", cwd=project, keel=False).ok("cannot judge: locking")
            return project

        def sync_during(revoked, slow: str):
            project, waits, goes_on = locked("lib==1.0", slow), threading.Event(), threading.Event()

            def stall(handler) -> None:
                if handler.path.startswith("/files/slow"):
                    waits.set()
                    goes_on.wait(15)

            def revoke() -> None:
                waits.wait(30)
                time.sleep(2)  # uv has looked at its cache
                here.cluster.revoke(revoked)
                time.sleep(2)
                goes_on.set()

            plain.hook = stall
            (revoker := threading.Thread(target=revoke)).start()
            result = here.run("uv", "sync", "--frozen", cwd=project)
            revoker.join()
            plain.hook = None
            return result

        for needs in (["lib==1.0"], ["lib==1.1", "unrelated"]):
            here.run("uv", "sync", "--frozen", cwd=locked(*needs)).ok("cannot judge: filling the cache")
        sync_during(unrelated, "slow-a").ok("cannot judge: with an unrelated revocation")
        print(said(result := sync_during(newer, "slow-b"), 260))
    require(result.code == 0, f"the install of lib 1.0 exits {result.code} when lib 1.1 is revoked")
    return "the install of lib 1.0 succeeds"


run_check(check)
