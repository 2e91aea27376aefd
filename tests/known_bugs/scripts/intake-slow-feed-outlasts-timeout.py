"""Holds if `keel fetch --timeout 3` ends within a few seconds while a restarted intake waits for a
silent feed.

docs/commands.md: a call "may outlast `--timeout` by a second". The feed has been read before,
and now takes requests without answering. Today a fetch of a new package waits for as long as
intake does. spec/intake.md admits that "clients wait beyond their `--timeout`". Control: the
same kind of fetch is prompt before the restart.
"""

import threading

from lib.intake_kit import Upstream
from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    first, second = (wheel(lab.folder(), name, "1.0") for name in ("first", "second"))
    upstream, over = Upstream(lab, first, second), threading.Event()
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed]) as cluster:
        cluster.client().fetch(first, patience=10).delivered("cannot judge: a first fetch")
        upstream.hook = lambda handler: handler.path.endswith("feed.json") and over.wait() and None
        (intake := cluster.having("intake")[0]).kill()
        intake.start()
        intake.wait_healthy()
        result = cluster.client().fetch(second, patience=3, timeout=150).result
        over.set()
    figure = f"with --timeout 3 the fetch ended after {result.seconds:.0f} s, with exit {result.code}"
    require(result.seconds < 10, figure)
    return figure


run_check(check, setup=False)
