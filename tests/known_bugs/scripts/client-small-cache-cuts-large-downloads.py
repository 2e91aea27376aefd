"""Holds if the agent delivers large files side by side while its cache is too small to keep them
(P5, AG-1, OPS-3).

"Caches stay within `cache-bytes`, and pruning disturbs no install." The agent passes a file's
last chunk on only once the file is in the cache, and then opens it there by name. Today the next
download that ends has evicted it by then. The agent fetches the whole file again, and after
three such tries cuts the answer, with "its chunks do not match their hashes". An npm that is
pointed at the agent then fails, where uv asks again for the rest.
Control: the same installs with the default budget.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Client, Cluster, Lab, get, require, run_check, tarball

FILES, FILE_BYTES, ROUNDS, SMALL = 40, 3_000_000, 3, (10_000_000, 0)


def check(lab: Lab) -> str:
    packages = [tarball(lab.folder(), f"big{n}", "1.0.0", padding=FILE_BYTES + 7919 * n) for n in range(FILES)]
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(*packages)

        def failures(budget: int | None) -> tuple[int, int]:
            """Of installs by npm, and of plain downloads from the agent."""
            setting = "" if budget is None else f"cache-bytes = {budget}\n"
            (config := lab.folder() / "client.toml").write_text(setting + (cluster.dir / "client.toml").read_text())
            cluster.clients.append(machine := Client(lab, config))
            machine.run("true").ok("cannot judge: starting the agent")

            def is_cut(package) -> bool:
                path = f"/npm/{package.name}/-/{package.path.name}"
                return get(machine.agent_url + path, timeout=60) != (200, package.data)

            installs = cut = 0
            for _ in range(ROUNDS):
                ((project := lab.folder()) / "package.json").write_text("{}")
                options = "--registry", f"{machine.agent_url}/npm/", "--cache", project / "cache"
                result = machine.plain("npm", "install", *options, *(it.name for it in packages), cwd=project)
                installs += bool(result.code)
                print(budget, result.text.strip()[:150].replace("\n", "; "))
                shutil.rmtree(project)
                with ThreadPoolExecutor(FILES) as pool:
                    cut += sum(pool.map(is_cut, packages))
            machine.stop_agent()
            return installs, cut

        require(failures(None) == (0, 0), "cannot judge: it fails with the default budget too")
        found = {budget: failures(budget) for budget in SMALL}
    figure = "; ".join(
        f"with cache-bytes = {budget}, {installs} of {ROUNDS} installs fail and {cut} of {ROUNDS * FILES} downloads are cut"
        for budget, (installs, cut) in found.items()
    )
    require(not any(map(any, found.values())), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
