"""A late merge of many files must end, and must not cost the leader its lead (REC-11, FLT-9).

52,000 wheels are published after the last backup, which is restored while the one mirror that lists them is down.
When that returns, the leader is deposed some 15 s into the merge. Each next leader starts it again, after a rest of ten
times its last attempt, and is often deposed too, so the mirror can stay out for minutes. If it takes the new catalog in
between, it offers its own no more, and the lost files are never marked. This shows best on a busy machine.
Cause, by samples of the stack: the leader's loop goes through thousands of missing blobs without a rest
(`NodeSource.small`, `BlobInventory.small`), while the merge's thread competes for the interpreter at each lookup.
Control: publishing the same files costs the leader nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, many_wheels, run, within
from product import require, wheel


def check(lab):
    with Parted(lab, authorities=3) as site:
        site.publish(wheel(lab.folder(), "first", "1.0"))
        site.back_up()
        many, leader = many_wheels(lab, 52_000), site.leader()
        site.publish(many)
        require(
            site.leader() is leader, "cannot judge: the publish has cost the leader its lead too"
        )
        site.lose_and_restore()
        leaders, before = [site.leader()], site.status_of(site.leader())["version"]
        site.late.start()

        def is_merged():
            if (now := site.leader()) is not leaders[-1]:
                leaders.append(now)
            return site.status_of(site.late).get("version", 0) > before

        merged = within(75, is_merged, every=0.5)
    figure = f"the merge of 52,000 files {'ended' if merged else 'had not ended after 75 s'}, with {len(leaders) - 1} changes of leader"
    require(merged and len(leaders) == 1, figure)
    return figure


run(check)
