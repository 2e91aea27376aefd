"""A gateway that is set up as in docs/rollout.md should let in a job's identity that a rule admits.

Promise: GW-3. Trigger: steps 2 and 4 of that guide, in order. Every identity gets 401, with advice to add the rule that
is already there. Cause: gateway/server.py takes the audiences from the gateway's own configuration, and
`Deployment.write_configs` puts them only in public.toml, so no file of `keel token issue` has them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import Gateway, read_rule
from product import Cluster, get, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        provider = Provider(lab)
        set_rules(cluster, read_rule(provider, 'repository_owner = "acme"'))
        url = Gateway(cluster).link(package, cluster.token)
        identity = provider.sign(aud="keel-read", sub="repo:acme/app", repository_owner="acme")
        job = cluster.client(
            env={"KEEL_CONFIG": str(cluster.dir / "public.toml"), "KEEL_IDENTITY_TOKEN": identity}
        )
        job.fetch(package).delivered("cannot judge: the identity does not read at a mirror")
        require(
            get(url, cluster.token, 30)[1] == package.data,
            "cannot judge: the gateway serves no token either",
        )
        status, body = get(url, identity, 30)
    require(
        body == package.data,
        f"an identity that mirrors admit got {status} at the gateway: {body[:110]!r}",
    )
    return "the job got the file"


run_check(check)
