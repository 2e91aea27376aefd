"""A job that has signed in should publish as itself, whatever other job signs in on that runner.

Promises: ACC-2, ACC-5. Trigger: two overlapping jobs of one user, each with a KEEL_HOME of its own, run `keel login` as in
docs/sign-in.md. The first one's `keel publish` then uses the second one's token, and is refused its own package.
Cause: client/login.py keeps the tokens by user and cluster, in ~/.config/keel/logins, and the latest is used.
Control: the first job publishes before the second has signed in.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from product import Cluster, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        provider = Provider(lab)
        set_rules(cluster, provider.job_rule, provider.job_rule.replace("colors", "shapes"))
        first, second = cluster.client(), cluster.client()
        second.env |= {name: first.env[name] for name in ("HOME", "XDG_CONFIG_HOME")}
        provider.sign_in_job(first).ok("cannot judge: the first job's sign-in")
        first.keel("publish", wheel(lab.folder(), "colors", "1.0").path).ok(
            "cannot judge: publishing alone"
        )
        provider.sign_in_job(second, sub="repo:acme/shapes", repository="acme/shapes").ok(
            "cannot judge: the second job's sign-in"
        )
        first.keel("publish", wheel(lab.folder(), "colors", "1.1").path).ok(
            "the first job's publish, after another job's sign-in"
        )
    return "each job publishes as itself"


run_check(check, setup=not Path(".venv/bin/keel").exists())
