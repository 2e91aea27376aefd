"""Holds if a replica on an older disk hands out no revoked bytes after a power cut (REC-3).

docs/reliability.md: a node that "returns with an old or empty disk ... catches up before it
votes, signs or serves." A file is revoked. After a power cut, one replica of three starts first,
on a disk from before that. It is asked with a mirror's token, by a request that names the
version of the revocation. Today it waits a second for that version at most, and sends the
revoked bytes. It can see that it is behind its asker, so it could refuse, and still serve those
who are not ahead of it. Control: without the power cut, its marker shows the disk to be old, and
it sends nothing.
"""

import shutil
import time
from pathlib import Path

from lib.authority_kit import Site, token_in
from lib.product import Lab, get, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    bad = wheel(lab.folder(), "bad", "1.0", padding=3000)
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        old, token = site.authorities[0], token_in(site.config(site.mirrors[0]))
        version = site.publish(bad)
        path = f"{old.url}/blobs/sha256/{bad.sha256}?version="
        wait_for(lambda: site.status_of(old).get("whole", 0) >= version, 30, "cannot judge: the replica lacks the file")
        require(get(f"{path}{version}", token) == (200, bad.data), "cannot judge: a mirror's token gets no valid file")
        old.kill()
        shutil.copytree(old.dir, snapshot := lab.folder() / "disk", symlinks=True)
        old.start()
        old.wait_healthy()
        site.await_version(version := site.revoke(bad), site.nodes)
        for node in site.authorities:
            node.kill()

        def answer(power_cut: bool) -> tuple[int, bytes]:
            shutil.rmtree(old.dir)
            shutil.copytree(snapshot, old.dir, symlinks=True)
            if power_cut:
                site.erase_markers()
            old.start()
            wait_for(lambda: site.status_of(old), 30, "cannot judge: the replica did not start")
            time.sleep(2)
            got = get(f"{path}{version}", token)
            old.kill()
            return got

        require(answer(power_cut=False)[1] != bad.data, "cannot judge: it serves them with its marker too")
        status, body = answer(power_cut=True)
    figure = f"a replica that has not caught up answers {status} for revoked bytes, and sends them: {body == bad.data}"
    require(body != bad.data, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
