"""Holds if a new shell starts within a minute after `keel setup`, though the home's agent is paused
or stuck.

Today the line in the start-up file waits 300 s for the agent, twice, and prints nothing. That
hangs every new terminal, login and `bash -lc` of this user, also the one in which they would
repair it. The shell may start with a warning.
Control: the same shell starts at once before the agent is paused, and afterwards.
"""

from lib.product import HUNG, Cluster, Lab, require, run_check
from lib.time_kit import agent_pid, stopped

LIMIT = 60


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        client = cluster.client()
        client.keel("setup", "--yes").ok("cannot judge: keel setup")

        def shell():
            return client.plain("bash", "--noprofile", "-c", ". ~/.profile; echo started $KEEL_PROXY", timeout=LIMIT)

        require("started http" in shell().out, "cannot judge: a new shell is not protected")
        with stopped(agent_pid(client)):
            result = shell()
        require("started" in shell().out, "cannot judge: no shell starts afterwards")
    require(result.code != HUNG, f"a new shell still waited after {LIMIT} s, and had printed {len(result.text)} characters")
    return f"a new shell started after {result.seconds:.0f} s"


run_check(check)
