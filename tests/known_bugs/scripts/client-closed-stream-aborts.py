"""Holds if commands work, with their documented exit code, when a standard stream is closed.

Daemons, some job runners and `<&-` start a command without stdin, stdout or stderr. Today the
event loop takes the free descriptor, and libuv aborts the process as it closes: exit 134 and no
JSON, also after a revocation was saved.
Control: the same commands exit 0 with the stream on /dev/null.
"""

from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    good, bad = wheel(lab.folder(), "good", "1.0"), wheel(lab.folder(), "bad", "1.0")
    (project := lab.folder()).joinpath("requirements.txt").write_text("good==1.0\n")
    commands = [
        ("publish", good.path),
        ("revoke", bad.purl, "--reason", "test", "--yes"),
        ("status",),
        ("fetch", good.purl, "--to", lab.folder()),
        ("check", project / "requirements.txt"),
        ("install", project, "--no-agent"),
    ]
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad)

        def run(command, streams):
            script = f'ulimit -c 0; exec "$0" "$@" {streams}'
            return cluster.admin.plain("sh", "-c", script, lab.keel, *command, timeout=60)

        failed, closed = [], ("<&-", ">&-", "2>&-")
        for command in commands:
            run(command, "</dev/null >/dev/null").ok(f"cannot judge: keel {command[0]}")
            for streams in closed:
                # Without stdout, exit 1 is as fair as 0.
                if (code := run(command, streams).code) not in ((0, 1) if streams == ">&-" else (0,)):
                    failed.append(f"{command[0]} {streams}: {code}")
    figure = f"{len(failed)} of {len(commands) * len(closed)} runs crash or fail {failed}"
    require(not failed, figure)
    return figure


run_check(check)
