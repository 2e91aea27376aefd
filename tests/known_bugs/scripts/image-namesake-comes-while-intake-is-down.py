"""Once `acme/app` is published here, the tags of an upstream's `acme/app` should be refused, also while intake is down.

IMG-4. Runtimes put a host before a short name, so a pull of `acme/app:v1` would otherwise run a stranger's image.

Trigger: the stranger's tag was pulled once before the name was published here. Later, intake is down at the first pull of that tag.
Cause: nothing removes such a tag when the name is published. ImageAdmitter.bring (intake/images.py) does so at the next pull, and
Client.tagged goes on with the known tag whenever Upstream.revalidate (client/upstream.py) fails, is slow or rests. The agent does not
itself ask whether the name is published here.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, pull, write_token
from images2_kit import Repository, catch_up, image, offer
from product import Cluster, require, run_check


def check(lab):
    upstream = Registry(lab)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"oci:{HOST}={upstream.url}"]) as cluster:
        address, theirs = agent_of(machine := cluster.client()), {}

        def strangers_comes(name):
            return pull(lab, f"{address}/{HOST}/{name}:v1")[1] == theirs[name].digest

        for name in ("acme/control", "acme/app"):
            theirs[name] = offer(upstream, name, image(), "v1")
            require(
                strangers_comes(name),
                "cannot judge: upstream's image does not come while the name is free",
            )
            Repository(address, name, write_token(cluster)).push(image(), "v1")
        time.sleep(cluster.max_age)
        catch_up(machine)
        require(
            not strangers_comes("acme/control"),
            "cannot judge: the namesake comes also while intake runs",
        )
        cluster.having("intake")[0].kill()
        came = strangers_comes("acme/app")
    require(
        not came,
        "with intake down, skopeo pulled a stranger's image by the tag of a name that is published here",
    )
    return "the namesake's tag is refused"


run_check(check)
