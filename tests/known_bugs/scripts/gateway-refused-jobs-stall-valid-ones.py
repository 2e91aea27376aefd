"""A valid job should get its file from a gateway that has a healthy mirror, whatever other callers are refused.

Promises: P5, GW-3. Trigger: one of two mirrors hangs, and 130 jobs whose identities have expired each ask once. A job
with a valid identity, which the gateway has not seen before, then gets no answer in 30 s.
Cause: each refusal waits about 14 s for the silent mirror's second opinion (`Tokens._ask` in gateway/tokens.py), and
meanwhile holds one of the 32 places that every new token needs. Control: the same without the refused jobs, and without the pause.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import Gateway, read_rule
from product import Cluster, get, paused, require, run_check, wheel

JOBS, PATIENCE = 130, 30


def check(lab):
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        set_rules(cluster, read_rule(provider := Provider(lab), 'repository_owner = "acme"'))
        url = Gateway(cluster).link(package, cluster.token)

        def identity(name, seconds):
            return provider.sign(
                aud="keel-read", sub=name, repository_owner="acme", exp=int(time.time()) + seconds
            )

        def is_served(name, refused):
            for token in [identity(f"{name}-{it}", -100) for it in range(refused)]:
                threading.Thread(target=get, args=(url, token, 90), daemon=True).start()
            time.sleep(1)
            began, (status, body) = time.monotonic(), get(url, identity(name, 600), PATIENCE)
            print(f"{name}: status {status} after {time.monotonic() - began:.1f} s")
            return body == package.data

        require(any(is_served("first", 0) for _ in range(10)), "cannot judge: no job gets in")
        require(is_served("no-pause", JOBS), "cannot judge: it fails with both mirrors running")
        with paused(cluster.mirrors[1]):
            require(is_served("no-refusals", 0), "cannot judge: it fails with no refused job")
            served = is_served("both", JOBS)
    require(
        served,
        f"with one of two mirrors paused, a valid job got nothing in {PATIENCE} s behind {JOBS} refused ones",
    )
    return "the valid job got its file"


run_check(check, setup=not Path(".venv/bin/keel").exists())
