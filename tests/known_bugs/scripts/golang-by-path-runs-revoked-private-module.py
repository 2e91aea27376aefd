"""Holds if a script that puts Go's folder first on PATH is judged like any other when GOPRIVATE is
set.

`export PATH=/usr/local/go/bin:$PATH` is in very many scripts, and docs/go.md tells users to set
GOPRIVATE and says of such a module that "a stop of its name holds either way". The script runs
`go run MODULE@latest` of a private tool in a git repository, whose latest version is revoked. It
may be refused. Today that Go goes straight to the repository, and builds and runs it: exit 0.
spec/installers.md admits it. For the same reason, a private module that is published here, and
is valid, is not found by that Go, which is only reported.
Controls: without that line, the revoked tool is refused and the published one runs.
"""

import time

from lib.ecosystems_kit import Served, go_machine, module, module_files, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, repository, own = Served(lab), lab.folder("repository"), lab.folder()
    for name, text in module_files(revoked := "acme.test/tool.git@v1.0.0").items():
        write(repository / name, text)
    for words in ("init -q", "add .", "commit -qm first", "tag v1.0.0"):
        git = "git", "-c", "user.name=a", "-c", "user.email=a@example.test", *words.split()
        lab.sh(*git, cwd=repository).ok("cannot judge: git")
    module(own, valid := "acme.test/published@v1.0.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        cluster.publish(own)

        def runs(release, by_path):
            machine = go_machine(cluster, proxy.url, GOPRIVATE="acme.test", GIT_ALLOW_PROTOCOL="file:https")
            redirect = f'[url "{repository.as_uri()}"]\ninsteadOf = https://acme.test/tool\n'
            write(machine.home / ".gitconfig", redirect)
            first = f'export PATH="{machine.tools}:$PATH"\n' * by_path
            script = f"{first}go run {release.partition('@')[0]}/say@latest"
            return f"<{release}>" in show(machine.run("sh", "-c", script, timeout=170)).text

        require(runs(revoked, False) and runs(valid, False), "cannot judge: they do not run before the revocation")
        cluster.try_revoke(f"pkg:golang/{revoked}")  # which exits 5, and stops it by name
        time.sleep(cluster.max_age)
        require(not runs(revoked, False), "cannot judge: the control was not refused")
        wrong, refused = runs(revoked, True), not runs(valid, True)
    figure = f"with Go's folder first on PATH, the revoked tool ran: {wrong}; the valid one failed: {refused}"
    require(not wrong, figure)
    return figure


run_check(check)
