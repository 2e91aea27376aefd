"""Holds if a machine installs from its live mirrors while another region is dead together with its
name servers (P5), and the command ends near its timeout.

Each of that region's 20 names fails after 10 s, as with the C library's defaults. Today the
process has two threads for look-ups, a look-up that was given up stays in their queue, and every
new connection needs one of its own. So the live mirrors, whose names resolve at once, are never
reached: `keel run` is refused as stale, and `keel fetch` hangs for minutes.
Control: with the same names failing at once, both work.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.product import HUNG, Cluster, Lab, Result, require, run_check, wheel
from lib.time_kit import SILENT_ZONE, Machine

LIMIT = 75  # seconds for a command whose timeout is 30


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "nearby", "1.0")
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        cluster.publish(package)
        text = (cluster.dir / "client.toml").read_text().replace("//127.0.0.1:", "//localhost:")
        dead = "".join(f'{{ url = "https://far-{n}{SILENT_ZONE}:7443", name = "far-{n}", region = "far" }},\n' for n in range(20))
        require(text.count("\n]\n") == 1, "cannot judge: the list of mirrors in client.toml")
        (config := lab.folder() / "client.toml").write_text(text.replace("\n]\n", f"\n{dead}]\n"))

        def both(seconds: float) -> dict[str, Result]:
            (machine := Machine(lab)).set(resolver=seconds)
            one, other = (cluster.client(env={**machine.env, "KEEL_CONFIG": str(config)}) for _ in "12")
            with ThreadPoolExecutor() as pool:
                fetching = pool.submit(one.fetch, package, timeout=LIMIT)
                pip = "pip", "download", "--no-deps", "-d", lab.folder(), package.name
                running = pool.submit(other.run, lab.keel.with_name("python"), "-m", *pip, timeout=LIMIT)
                return {"keel fetch": fetching.result().result, "keel run": running.result()}

        for name, result in both(0).items():
            result.ok(f"cannot judge: {name}, with names that fail at once")
        results = both(10)
    print(*(result.text[-400:] for result in results.values()), sep="\n")
    figure = "with two live mirrors: " + "; ".join(
        f"{name} {'still ran' if it.code == HUNG else f'gave exit {it.code}'} after {it.seconds:.0f} s"
        for name, it in results.items()
    )
    require(all(it.code == 0 for it in results.values()), figure)
    return figure


run_check(check)
