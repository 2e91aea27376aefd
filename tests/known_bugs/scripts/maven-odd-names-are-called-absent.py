"""Holds if Gradle gets, through keel, files that upstream has under names that Maven's layout
allows.

One artifact has `+` in its name, one version has a space, and one release has a file with the
extension `lock` and one with `3ds`. Today keel's own patterns take none of these. The agent
answers 404 without asking upstream, so the build says that they do not exist, and keel says
nothing.
Controls: plain Gradle gets each, and keel gets a `tar.gz` with a classifier from the same
release.
"""

import os

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, remote, write
from lib.product import Cluster, Lab, require, run_check

ODD = "c++filter:1.0", "vendor:1.0 beta", "data:1.0:dependencies@lock", "data:1.0@3ds"


def check(lab: Lab) -> str:
    public = Served(lab)
    jar = [artifact(public.folder, it) for it in (*ODD[:2], "data:1.0")][-1]
    for tail in ("-dependencies.lock", ".3ds", "-linux.tar.gz"):
        write(jar.with_name(f"data-1.0{tail}"), tail)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def gather(*wanted: str, how=machine.run):
            project = gradle_project(lab, remote(public.url), *(f"{GROUP}:{it}" for it in wanted))
            return how("gradle", "gather", cwd=project, timeout=300)

        gather(*ODD, how=machine.plain).ok("cannot judge: plain Gradle")
        gather("data:1.0:linux@tar.gz").ok("cannot judge: a usual name")
        results = {it: gather(it) for it in ODD}
    for result in results.values():
        print(*[it.strip()[:200] for it in result.text.splitlines() if "Could not find" in it or "refused" in it][:2])
    failed = [name for name, it in results.items() if it.code]
    figure = f"{len(failed)} of {len(ODD)} builds fail: {', '.join(failed) or 'none'}"
    require(not failed, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
