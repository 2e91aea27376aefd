"""A caller who reached the gateway by https should get https addresses for npm's tarballs and Cargo's crates.

Behind two proxies, such as a load balancer and an ingress, X-Forwarded-Proto can be a list whose first item is the caller's scheme.
The gateway then gives http addresses, at which the proxy may not answer, or else a token would travel in the clear.
Cause: origin_of (agent/exchange.py) compares the whole header with "https".
"""

import http.client
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from product import Cluster, require, run_check, tarball


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        cluster.publish(tarball(lab.folder(), "tiles", "1.0.0"))

        def page(path, schemes):
            connection = http.client.HTTPConnection(address, timeout=30)
            connection.request(
                "GET",
                path,
                headers={
                    "Host": "packages.example.test",
                    "X-Forwarded-Proto": schemes,
                    "Authorization": f"Bearer {write_token(cluster)}",
                },
            )
            return json.load(connection.getresponse())

        def plain_links(schemes):
            links = (
                page("/npm/tiles", schemes)["versions"]["1.0.0"]["dist"]["tarball"],
                page("/cargo/config.json", schemes)["api"],
            )
            return [it for it in links if not it.startswith("https://packages.example.test/")]

        require(not plain_links("https"), "cannot judge: behind one proxy")
        for schemes in ("https, http", "https,https"):
            require(
                not (links := plain_links(schemes)),
                f"with X-Forwarded-Proto: {schemes}, it gives {' and '.join(links)}",
            )
    return "the addresses keep https"


run_check(check)
