"""Holds if a version can be released from its project's hold after one of its files has been.

docs/incidents.md: `keel release` of a version that no person has held ends "people's wider
holds, for this target only". A project is held. One wheel of a sound version is released first,
and then the whole version. Today the file's exemption is taken for a hold of the version's own,
so the command changes nothing and exits 3, however often it is run, and the version stays
refused.
Control: another version, none of whose files was released before, is released and installs.
"""

import zipfile

from lib.product import REASON, REVOKED, Cluster, Lab, Package, require, run_check, wheel


def wheels(lab: Lab, version: str) -> list[Package]:
    """Two files of one version."""
    first, other = (wheel(lab.folder(), "two-wheels", version, padding=100) for _ in range(2))
    path = other.path.rename(other.path.with_name(other.path.name.replace("-py3-", "-1-py3-")))
    require(zipfile.is_zipfile(path), "cannot judge: no second wheel")
    return [first, Package("pypi", other.name, version, path)]


def check(lab: Lab) -> str:
    plain, begun = wheels(lab, "1.0"), wheels(lab, "2.0")
    with Cluster(lab, mirrors=1) as cluster:
        keel = cluster.admin.keel
        cluster.publish(*plain, *begun)
        keel("hold", "pkg:pypi/two-wheels", "--reason", REASON).ok("cannot judge: keel hold")
        cluster.client().fetch(plain[0]).refused("cannot judge: under the hold", REVOKED)
        keel("release", plain[0].purl).ok("cannot judge: releasing a version")
        cluster.client().fetch(plain[0]).result.ok("cannot judge: the released version")
        keel("release", f"{begun[0].purl}?file_name={begun[0].path.name}").ok("cannot judge: releasing a file")
        releases = [keel("release", begun[0].purl) for _ in range(2)]
        print(releases[-1].text)
        fetched = cluster.client().fetch(begun[0]).code
    figure = (
        f"after one of its files, `keel release` of the version exits {[it.code for it in releases]}, and its fetch {fetched}"
    )
    require(releases[0].code == fetched == 0, figure)
    return figure


run_check(check)
