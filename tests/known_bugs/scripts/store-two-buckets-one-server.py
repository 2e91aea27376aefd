"""Two buckets at one address must not pass for two regions (STO-2, STO-5, P2).

Both stores have the same URL, as after copying a table and forgetting to change it, and differ in bucket and region.
Right: the settings are refused, or `keel status` warns, or the replica keeps its copy. Today it calls the stores up to
date and gives its copy up, so the loss of that one server loses the file. The manual admits this.
Cause: `stores/aliases.py` joins only stores that show each other's probes, and `in_two_regions` believes the labels.
Control: with two servers, the file survives the loss of the first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import Proxy, Short, require, wheel
from store_kit import Store, all_clear, empty, on_disk, stores_file


class Server(Proxy):
    """One address for several buckets."""

    def __init__(self, lab, *stores):
        super().__init__(lab, stores[0])
        self.buckets = {store.bucket: Proxy(lab, store) for store in stores}

    def answer(self, request):
        return self.buckets[request.target.partition("?")[0].split("/")[1]].answer(request)


def is_lost(lab, one_server):
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    hosted, package = stores[: 1 + one_server], wheel(lab.folder(), "lib", "1.0", padding=20_000)
    url = Server(lab, *hosted).url
    tables = [store.table(url=url) if store in hosted else store for store in stores]
    site = Site(lab, mirrors=1, arguments=["--stores", stores_file(lab, *tables), "--signers", 0])
    try:
        site.up()
    except Short:
        require(one_server, "cannot judge: keel up")
        return False
    with site:
        site.publish(package)
        if not within(20, lambda: all_clear(site) and not on_disk(site.authorities[0], package)):
            require(one_server, "cannot judge: the file did not move to the stores")
            return False
        for store in hosted:
            store.lose()
        empty(mirror := site.mirrors[0])
        mirror.start()
        mirror.wait_healthy()
        return not site.client().fetch(package, patience=15).right


def check(lab):
    require(not is_lost(lab, False), "cannot judge: the file is lost with two servers too")
    require(
        not is_lost(lab, True),
        "with both buckets at one URL, keel status had no warning, and losing that server lost the file",
    )
    return "two buckets at one address do not pass for two regions"


run(check)
