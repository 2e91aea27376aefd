"""Holds if `keel check` finds a revoked version that a pom.xml names exactly.

spec/installers.md says that it reads "the exact versions in `pom.xml`". Each POM here names
victim 1.0 once: as a build plug-in, as a plug-in's dependency, as a build extension, in a
profile that the JDK turns on, or as the hard requirement `[1.0]`. Maven would use it in each
case. Today each passes with exit 0. The note that "what its dependencies need was not resolved"
is printed for clean projects too, and is not about these.
Control: as a plain dependency it gives exit 3.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, needs, pom, show, stop, tag, write
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    for coordinates in ("victim:1.0", "fine:1.0"):
        artifact(public.folder, coordinates)
    victim, fine = needs("victim:1.0"), needs("fine:1.0")
    profile = f"<profile><id>new</id><activation><jdk>[11,)</jdk></activation>{victim}</profile>"
    cases = {
        "plug-in": f"{fine}<build><plugins>{tag('plugin', 'victim:1.0')}</plugins></build>",
        "plug-in's dependency": f"{fine}<build><plugins>{tag('plugin', 'fine:1.0', victim)}</plugins></build>",
        "extension": f"{fine}<build><extensions>{tag('extension', 'victim:1.0')}</extensions></build>",
        "profile": f"{fine}<profiles>{profile}</profiles>",
        "hard requirement": needs("fine:1.0", "victim:[1.0]"),
    }

    def checked(more):
        return machine.keel("check", write(lab.folder() / "pom.xml", pom("app:1.0", more)).parent)

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = cluster.client()
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        checked(victim).expect(REVOKED, "cannot judge: a plain dependency")
        passed = [name for name, more in cases.items() if show(checked(more)).code == 0]
    figure = f"{len(passed)} of {len(cases)} POMs that name the revoked version pass with exit 0 {passed}"
    require(not passed, figure)
    return figure


run_check(check)
