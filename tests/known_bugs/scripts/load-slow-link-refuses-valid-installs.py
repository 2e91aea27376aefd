"""Holds if valid files arrive over a slow link that never pauses (P5; --timeout is for "this long
without progress").

The link carries 3 Mbit/s, shared evenly by its connections. Today the client opens 16 at once,
and counts only a whole file or a whole chunk of 1 MiB as progress. None of them has one after 30
s, so it drops the 11 MB that have come, and says that no mirror answered. Trying again ends the
same way.
Control: one of the files arrives over the same link.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.product import Cluster, Lab, Result, require, run_check, wheel
from lib.time_kit import Bandwidth, Wire

RATE, LIMIT = 3_000_000 / 8, 300


def check(lab: Lab) -> str:
    small = [wheel(lab.folder(), f"small{n}", "1.0", padding=850_000) for n in range(32)]
    large = [wheel(lab.folder(), f"large{n}", "1.0", padding=1_200_000) for n in range(16)]
    project, venv = lab.folder(), lab.venv()
    pins = (f"{it.name}==1.0 --hash=sha256:{it.sha256}\n" for it in small)
    (project / "requirements.txt").write_text("".join(pins))
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        cluster.publish(*small, *large)
        links = {name: Bandwidth(RATE) for name in ("control", "keel install", "keel fetch")}
        control, installer, fetcher = (
            cluster.client(*(Wire(it.url, link).url for it in cluster.mirrors)) for link in links.values()
        )
        control.fetch(large[0]).delivered("cannot judge: one file over the link")
        with ThreadPoolExecutor() as pool:
            installing = pool.submit(installer.keel, "install", "--no-agent", cwd=project, venv=venv, timeout=LIMIT)
            fetching = pool.submit(fetcher.fetch, *large, timeout=LIMIT)
            results: dict[str, Result] = {"keel install": installing.result(), "keel fetch": fetching.result().result}
    print(*(result.text[:300] for result in results.values() if result.code), sep="\n")
    figure = "at 3 Mbit/s: " + "; ".join(
        f"{name} gave exit {it.code} after {it.seconds:.0f} s and {links[name].carried / 1e6:.0f} MB"
        for name, it in results.items()
    )
    require(all(it.code == 0 for it in results.values()), figure)
    return figure


run_check(check)
