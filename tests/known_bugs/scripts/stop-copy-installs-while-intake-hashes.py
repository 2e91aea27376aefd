"""Holds if the bytes that a feed names are refused under another name within 90 s, also when the feed is of a public one's size.

Right: advisories stop the same bytes under every name, within the bound of any hold. Promises: STOP-5, STOP-3, IN-19.
Trigger: plain use. A new cluster reads a feed of 20,000 records, a tenth of npm's. Upstream still has twelve of those projects.
Cause: intake/unlisted.py asks for 5,000 projects at once and then for four a second, and nothing ties a copy to its original
until that one's turn has come, although the wheel's own metadata names it.
Control: a feed of only those twelve records.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import fetch_code
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, copies = public_index(lab), []
    for number in range(12):
        bad = marked_wheel(lab, f"bad{number}", "1.0", "malware")
        (path := bad.path.with_name(f"copy{bad.path.name}")).write_bytes(bad.data)
        copies.append(replace(bad, name=f"copy{bad.name}", path=path))
        public.add(bad), public.add(copies[-1])
        public.records.append(record(number, bad.name, since="0"))
    for others in (0, 20_000):
        public.records += [record(100 + it, f"gone{it}", since="0") for it in range(others)]
        arguments = ["--upstream", f"pypi={public.url}/simple", "--feed", public.feed]
        with Cluster(lab, mirrors=1, max_age=90, arguments=arguments) as cluster:
            require(fetch_code(cluster, bad) == 3, "cannot judge: the original is not held")
            left, deadline = copies, time.monotonic() + (90 if others else 30)
            while left and time.monotonic() < deadline:
                time.sleep(10)
                left = [it for it in left if fetch_code(cluster, it) == 0]
        require(others or not left, "cannot judge: with a small feed, copies are fetched too")
    figure = f"{len(left)} of {len(copies)} copies are still fetched 90 s after their originals were held"
    require(not left, figure)
    return figure


run_check(check)
