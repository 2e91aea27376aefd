"""Holds if `keel check` does not call an archive clean when an application inside it carries a
revoked jar.

An image's layer has app.jar, a Spring Boot application with the revoked jar in BOOT-INF/lib.
That is how nearly all Java services ship. An .ear has a .war with the same jar in WEB-INF/lib.
spec/installers.md says that it reads "jars, with ... the jars inside them" and the packages
inside a layer, and that an archive which is not opened is "skipped, and named". Today both give
"Nothing is revoked or held", with exit 0 and nothing skipped.
Controls: app.jar by itself, and a layer with the bare jar, exit 3.
"""

import shutil

from lib.ecosystems_kit import GROUP, Served, artifact, show, stop, write, zipped
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    victim = artifact(public.folder, "victim:1.0").read_bytes()

    def archive(name, inside, data):
        return zipped(lab.folder() / name, {inside: data})

    def layer(inside, data):
        write((top := lab.folder()) / inside, data)
        return shutil.make_archive(lab.folder() / "layer", "gztar", top)

    application = archive("app.jar", "BOOT-INF/lib/victim-1.0.jar", victim)
    site = archive("site.war", "WEB-INF/lib/victim-1.0.jar", victim)
    cases = {
        "layer": layer("srv/app.jar", application.read_bytes()),
        "ear": archive("app.ear", "site.war", site.read_bytes()),
    }
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = cluster.client()
        machine.keel("fetch", f"pkg:maven/{GROUP}/victim@1.0", "--to", lab.folder()).ok("cannot judge: a fetch")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        for control in (application, layer("srv/lib/victim-1.0.jar", victim)):
            machine.keel("check", control).expect(REVOKED, "cannot judge: a control")
        results = {name: show(machine.keel("check", path)) for name, path in cases.items()}
    passed = [name for name, it in results.items() if it.code == 0 and "skipped" not in it.text]
    figure = f"{len(passed)} of 2 archives that carry the revoked jar are called clean, with nothing skipped {passed}"
    require(not passed, figure)
    return figure


run_check(check)
