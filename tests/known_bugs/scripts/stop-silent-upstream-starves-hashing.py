"""Holds if one upstream that hangs does not keep another's malware from being stopped by its bytes.

A record names a PyPI project. Its file is also there under another name, which is the one in its metadata.
Right: that copy is refused within 90 s. Promises: STOP-5, STOP-3, IN-19.
Trigger: npm's upstream accepts requests and does not answer, while the feed goes on naming npm projects, about ten in each reading.
Cause: intake/unlisted.py has eight lanes for all upstreams, which take the newest stops first, and each waits for the silent one.
Control: the same records while npm's upstream answers.
"""

import sys
import threading
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    pypi, npm, ended = (
        public_index(lab),
        Upstream(lab, npm_package(lab.folder(), "ms")),
        threading.Event(),
    )
    arguments = [
        "--upstream",
        f"pypi={pypi.url}/simple",
        "--upstream",
        f"npm={npm.url}",
        "--feed",
        pypi.feed,
    ]
    copy = marked_wheel(lab, "copy", "1.0", "malware")
    (path := copy.path.with_name(f"bad{copy.path.name}")).write_bytes(copy.data)
    pypi.add(copy), pypi.add(bad := replace(copy, name="badcopy", path=path))

    def is_refused() -> bool:
        while (number := len(pypi.records)) < 201 + (time.monotonic() - began) / 3:
            pypi.records.append(record(number, f"junk-{number}", "1.0.0", ecosystem="npm"))
        return fetch_code(cluster, copy) == REVOKED

    for is_silent in (False, True):
        npm.hook = (lambda _: ended.wait(170) and None) if is_silent else None
        pypi.records = [
            record(number, f"junk-{number}", "1.0.0", ecosystem="npm") for number in range(200)
        ]
        with Cluster(lab, mirrors=1, max_age=10, arguments=arguments) as cluster:
            require(
                fetch_code(cluster, copy) == 0,
                "cannot judge: the copy does not install before the record",
            )
            pypi.records.append(record(1000, bad.name, "1.0"))
            began = time.monotonic()
            is_held = becomes(is_refused, 120 if is_silent else 45)
            figure = f"the copy is {'refused' if is_held else 'still fetched'} {time.monotonic() - began:.0f} s after the record"
            if is_silent:
                ended.set()
            require(is_held, "cannot judge: " * (not is_silent) + figure)
    return figure


run_check(check)
