"""Holds if no publish can make a version of the catalog that mirrors cannot read.

A token that may publish only `pypi/acme-` sends one small wheel, whose entry has 66 MiB of text
in the field `origin`. The write may be refused, or saved without it. Today it is saved as it is.
Its delta is over the 64 MiB that a mirror reads, so no mirror ever gets another beat, and every
install is refused. Starting the mirror again, with its disk or with an empty one, does not help.
Control: the same script publishes a wheel with nothing in that field, and it installs.
"""

import shutil
import time

from lib.access_kit import holder, in_product
from lib.product import Cluster, Lab, require, run_check, wheel

PUBLISH = """
import asyncio, pathlib, sys, msgspec
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import load_client_config
from keelmirror.ecosystems.archives import inspect
from keelmirror.errors import KeelError

async def main(config, file, size):
    entry, attachments = inspect(file := pathlib.Path(file))
    upload = Upload(msgspec.structs.replace(entry, origin="x" * int(size)), file, attachments)
    async with Writer(load_client_config(pathlib.Path(config)), 20) as writer:
        try:
            await writer.spread(outcome := await writer.publish([upload]))
            print("saved in version", outcome.version)
        except KeelError as error:
            print("refused:", str(error)[:200])

asyncio.run(main(*sys.argv[1:]))
"""


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        ci = holder(cluster, "ci", "--scope", "publish", "--prefix", "pypi/acme-")
        valid, odd = (wheel(lab.folder(), name, "1.0") for name in ("acme-valid", "acme-odd"))
        for package, size in ((valid, 0), (odd, 66 << 20)):
            said = in_product(lab, PUBLISH, ci.env["KEEL_CONFIG"], package.path, size)
            print(package.name, said.ok("cannot judge: the publish").out.strip())
            if not size:
                cluster.client().fetch(valid).delivered("cannot judge: an ordinary publish")
        time.sleep(1.5 * cluster.max_age)
        later = cluster.client().fetch(valid, patience=10).code
        mirror = cluster.mirrors[0]
        mirror.kill()
        shutil.rmtree(mirror.dir)
        mirror.start()
        deadline = time.monotonic() + 20
        while not mirror.healthy() and time.monotonic() < deadline:
            time.sleep(0.5)
        afresh = cluster.client().fetch(valid, patience=10).code
    figure = f"after one oversized publish, a fetch of another package exits {later}, and {afresh} from a new mirror"
    require(later == afresh == 0, figure)
    return figure


run_check(check)
