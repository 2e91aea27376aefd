"""Every pull by tag should give the image that a healthy upstream has now, whatever someone else has asked for.

Public registries answer 401, even with a token, for a repository that does not exist. After one pull of such a name, that agent
or gateway asks upstream about no known tag for 10 s, and serves the old images with no sign of it. Each further try renews
that, so one job that keeps retrying a mistyped name keeps everybody's tags old.
Cause: Upstream._bring (client/upstream.py) sets `_resting_until` for any failed want, and revalidate obeys that for all projects.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, cluster_for, gateway, pull, write_token
from product import require, run_check


def check(lab):
    upstream = Registry(lab)

    def guard(request):
        if request.path.startswith("/token"):
            return 200, {}, b'{"token": "anybody"}'
        if "Authorization" not in request.headers or "/team/wbe/" in request.path:
            return (
                401,
                {"WWW-Authenticate": f'Bearer realm="{upstream.url}/token",service="made-up"'},
                b"",
            )
        return None

    upstream.hook = guard
    with cluster_for(lab, upstream) as cluster, gateway(lab, cluster.client()) as address:

        def pulled(name):
            return pull(lab, f"{address}/{HOST}/{name}", login=(address, write_token(cluster)))[1]

        for _ in range(2):
            image = upstream.image("team/web", "stable")
            require(
                pulled("team/web:stable") == image, "cannot judge: the tag does not follow upstream"
            )
        began, fixed, came = time.monotonic(), upstream.image("team/web", "stable"), []
        for _ in range(5):
            require(not pulled("team/wbe:stable"), "cannot judge: the mistyped name was pulled")
            came.append(pulled("team/web:stable"))
            lasted = time.monotonic() - began
            time.sleep(4)
    old = sum(it != fixed for it in came)
    require(
        not old,
        f"beside pulls of a mistyped name, {old} of 5 pulls in {lasted:.0f} s did not give the tag's new image",
    )
    return "the tag follows upstream"


run_check(check)
