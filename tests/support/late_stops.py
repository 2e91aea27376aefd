"""Revoking a package while `keel install` is at one of its last steps."""

import sys
from subprocess import PIPE, Popen

from tests.support.cluster import eventually

# The step waits for the file "go", and then until the client's beat is too old to go by.
_PAUSING = """
import asyncio, os, sys, time
from keelmirror.cli import main
from keelmirror.client.freshness.link import RECENT_MS
from keelmirror.install import pipeline, stager

def pause():
    time.sleep(0.5)  # for what runs beside this step
    open("paused", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.02)
    time.sleep(RECENT_MS / 1000)

async def compare(*arguments, real=pipeline.require_known):
    await asyncio.to_thread(pause)
    return await real(*arguments)

def finish(self, young, real=stager.Stager._finish):
    if self._trees[0].building:  # and is no build's environment
        pause()
    return real(self, young)

if sys.argv[1] == "finishing":
    stager.Stager._finish = finish
else:
    pipeline.require_known = compare
sys.argv[1:] = ["install", "--no-agent"]
main()
"""


def revoke_during(step, it, victim):
    """The step is "finishing" the tree, or "comparing" what stays. Gives the code and stderr."""
    words, other = (sys.executable, "-c", _PAUSING, step), {"KEEL_HOME": str(it.folder / "other")}
    with Popen(words, cwd=it.project, env=it.env, stderr=PIPE, text=True) as install:
        try:
            eventually((it.project / "paused").exists)
            it.cluster.revoke(victim)
            fetch = "fetch", victim, "--to", it.folder
            eventually(lambda: it.keel(*fetch, env=other, code=None).returncode == 3)
        finally:
            (it.project / "go").touch()
        said = install.communicate()[1]
    return install.returncode, said
