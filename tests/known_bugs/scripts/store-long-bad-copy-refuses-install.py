"""P5, STO-4: a large file must install when one store's copy has a flipped bit, and the other's is
sound.

docs/reliability.md: when bits flip, "other nodes supply a good copy". The file has 80 MiB, and
the stores send 2 MB a second, so reading it takes longer than the default timeout, as a wheel of
2 GB does at 50 MB a second. One bit near its start is flipped in the nearer store. Today the
replica learns of that only at the file's end, and passes the bad copy on until then. The client
rejects it at once, every retry gets the same copy, and the fetch is refused.
Control: a sound file of the same size installs at the same pace.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, stores_file

SIZE, PACE = 80 << 20, 2_000_000


def check(lab: Lab) -> str:
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    sound, damaged = (wheel(lab.folder(), name, "1.0", padding=SIZE) for name in ("sound", "damaged"))
    options = ["--stores", stores_file(lab, near, far), "--signers", 0]
    with Cluster(lab, mirrors=1, max_age=90, arguments=options) as cluster:
        cluster.publish(sound, damaged)
        wait_for(lambda: not any(on_disk(cluster.authorities[0], it) for it in (sound, damaged)) and all_clear(cluster), 40,
                 "cannot judge: the files did not move to the stores")  # fmt: skip
        content = bytearray(damaged.data)
        content[1000] ^= 1
        near.objects[next(key for key in near.objects if key.endswith(damaged.sha256))] = bytes(content)
        near.pace = far.pace = PACE
        control = ThreadPoolExecutor().submit(cluster.client().fetch, sound)
        fetched = cluster.client().fetch(damaged, timeout=130)
        control.result().delivered("cannot judge: a sound file at this pace")
        require(far.has(damaged), "cannot judge: the other store's copy is not sound")
        print(fetched.result.text.strip()[:400])
    figure = (
        f"with one of two copies damaged, a fetch exits {fetched.code} after {fetched.result.seconds:.0f} s; "
        f"a sound file took {control.result().result.seconds:.0f} s"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
