"""Holds if a request to a local port on which nothing listens fails under `keel run`, as without.

keel removes NO_PROXY, so even a request to this machine goes through the agent, which answers a
refused connection with a page of status 502. So today `until curl -s localhost:PORT; do sleep 1;
done` ends before the server is up, and a smoke test of a server that has crashed passes.
Control: without keel curl fails, and under keel it reaches a port that is open.
"""

from lib.product import Cluster, Lab, free_port, require, run_check
from lib.run_kit import site


def check(lab: Lab) -> str:
    closed = f"http://127.0.0.1:{free_port()}/health"
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client(env={"NO_PROXY": "localhost,127.0.0.1", "no_proxy": "localhost,127.0.0.1"})
        require(client.plain("curl", "-s", closed).code, "cannot judge: the port is open")
        require(client.run("curl", "-s", site(lab)).out == "hello", "cannot judge: an open port")
        result = client.run("curl", "-s", closed)
    require(result.code, f"curl exited 0 for a port on which nothing listens: {result.out.strip()}")
    return f"curl exited {result.code} for a closed port"


run_check(check)
