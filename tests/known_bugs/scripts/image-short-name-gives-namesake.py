"""Once `app` is published here, a pull of the short name `app` should not give a stranger's image from docker.io.

IMG-4, which holds for `acme/app`. spec/images.md admits the gap, and advises to reserve `oci/library/app`. The push says nothing of it.

Trigger: a runtime makes docker.io/library/app of the short name, and upstream has an image of that name. The upstream here is on loopback.
Cause: ImageAdmitter._place (intake/images.py) compares only `library/app` with the names that are published here.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import Registry, agent_of, cluster_for, write_token
from images2_kit import Repository, catch_up, image, offer
from product import require, run_check


def check(lab):
    upstream = Registry(lab)
    with cluster_for(lab, upstream, host="docker.io") as cluster:
        address = agent_of(machine := cluster.client())

        def strangers_comes(name, as_runtimes_ask):
            Repository(address, name, write_token(cluster)).push(image(), "v1")
            theirs = offer(upstream, as_runtimes_ask, image(), "v1")
            catch_up(machine)
            return Repository(address, as_runtimes_ask).get("v1?ns=docker.io").body == theirs.data

        require(
            not strangers_comes("acme/app", "acme/app"),
            "cannot judge: the namesake of a name of two parts comes too",
        )
        came = strangers_comes("app", "library/app")
    require(
        not came,
        "`app` is published here, and containerd's request for app:v1 got a stranger's image",
    )
    return "the namesake is refused"


run_check(check)
