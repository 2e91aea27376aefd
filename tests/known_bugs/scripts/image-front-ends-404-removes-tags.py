"""An image that was pulled by tag should keep working while its upstream is down, as docs/images.md says.

By the OCI distribution specification, a server that answers `GET /v2/` with 404 is no registry, so its other 404s say
nothing about a tag. Traefik and Kubernetes ingresses answer so for every path while the route to a registry is gone.

Trigger: one pull during such an outage. The tag is then gone for the whole fleet until upstream is back, and
`keel revoke` by that tag no longer finds the image that machines have.
Cause: `ImageAdmitter._follow` (intake/images.py) removes the tag on one 404 to a HEAD, whoever sent it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import HOST, Registry, pull, site
from product import require, run_check


class BehindFrontEnd(Registry):
    down = 0

    def answer(self, method, path, headers):
        if self.down:
            return self.down, {"Content-Type": "text/plain"}, b"no route\n"
        return super().answer(method, path, headers)


def check(lab):
    registry = BehindFrontEnd(lab)
    wanted = registry.add("vendor/app", "v1")
    with site(lab, registry) as (cluster, machine):

        def pull_twice(down):
            registry.down = down
            pull(machine, "vendor/app", "v1")
            time.sleep(4)
            return pull(machine, "vendor/app", "v1")

        require(pull_twice(0) == wanted, "cannot judge: a first pull failed")
        require(pull_twice(503) == wanted, "cannot judge: the tag fails during 503s too")
        if (got := pull_twice(404)) != wanted:
            stop = cluster.try_revoke(f"pkg:oci/{HOST}/vendor/app@v1")
            print(f"keel revoke of the tag exits {stop.code}: {stop.text.strip()[:400]}")
    require(
        got == wanted,
        f"with 404 for every path, /v2/ too, an admitted image no longer pulls: {got}",
    )
    return "the tag stays"


run_check(check)
