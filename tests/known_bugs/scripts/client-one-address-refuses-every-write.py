"""Holds if a revocation is saved while a majority of the replicas is well, whatever answers for
another.

One of three replicas is down, and a gateway or another service answers at its address. P2 lets
any minority fail. Today one HTTP 403 or 400 from that address ends the search for the leader,
and the command says that "the authority refused the write". Only 401 needs a majority. The
leader answers a little later than that address, as from another region.
Control: the same with HTTP 502 there.
"""

import time

from lib.product import Client, Cluster, Lab, Naysayer, Proxy, require, run_check, wheel


class Distant(Proxy):
    def answer(self, request):
        time.sleep(0.05)
        return super().answer(request)


def check(lab: Lab) -> str:
    packages = {status: wheel(lab.folder(), f"bad{status}", "1.0") for status in (502, 403, 400)}
    with Cluster(lab, authorities=3, mirrors=1) as cluster:
        cluster.publish(*packages.values())
        name = cluster.admin.keel("status", "--json").ok("cannot judge: status").json["leader"]
        leader = next(node for node in cluster.authorities if node.name == name)
        down = next(node for node in cluster.authorities if node is not leader)
        down.kill()
        text = (cluster.dir / "admin.toml").read_text()
        text = text.replace(f'"{leader.url}"', f'"{Distant(lab, leader).url}"')
        refused = []
        for status, package in packages.items():
            config = lab.folder() / "admin.toml"
            config.write_text(text.replace(f'"{down.url}"', f'"{Naysayer(lab, down, status).url}"'))
            sent = Client(lab, config).keel("revoke", package.purl, "--reason", "test", "--yes")
            print(status, sent.text.strip())
            if status == 502:
                sent.ok("cannot judge: with HTTP 502 there")
            elif sent.code != 0:
                refused.append(status)
    figure = f"{len(refused)} of 2 answers from a dead replica's address block a revocation {refused}"
    require(not refused, figure)
    return figure


run_check(check)
