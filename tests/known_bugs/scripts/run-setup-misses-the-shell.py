"""Holds if `keel setup` says "New shells are protected" only when the user's new shells are.

In a home without .bashrc, as in many containers, it writes only .profile. A bash in a terminal
or from `docker exec` does not read that. Today setup reports success, and that shell installs a
revoked package. It may write .bashrc, or say that bash is not covered.
Control: with an empty .bashrc there beforehand, the same shell refuses the package.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import js_project, machine, programs, revoke


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "bad", "1.0.0")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        revoke(cluster, bad)

        def is_misled(has_bashrc: bool) -> bool:
            client = machine(cluster, StaticRegistry(lab, [bad]), programs(lab))
            if has_bashrc:
                (client.home / ".bashrc").touch()
            said = client.keel("setup", "--yes", env={"SHELL": "/bin/bash"})
            client.plain("bash", "-i", "-c", "npm install", cwd=(project := js_project(lab, bad)))
            return "New shells are protected" in said.text and bad.installed_in(project)

        require(not is_misled(True), "cannot judge: it installs with a .bashrc too")
        require(not is_misled(False), 'after "New shells are protected", a new bash installed a revoked package')
    return "setup said no more than is true"


run_check(check)
