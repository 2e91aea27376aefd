"""Holds if a start script below `keel run` applies its defaults for an empty JAVA_OPTS. Control:
without keel.
"""

from lib.ecosystems_kit import Served, jvm_machine, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    start = "sh", "-c", 'echo "${JAVA_OPTS:--Xmx2g}"'
    with Cluster(lab, mirrors=1) as cluster:
        machine = jvm_machine(cluster, Served(lab).url)
        require("-Xmx2g" in machine.plain(*start).out, "cannot judge: without keel")
        result = show(machine.run(*start))
    require("-Xmx2g" in result.out, "the script's default options are not applied")
    return "they are applied"


run_check(check, setup=False)
