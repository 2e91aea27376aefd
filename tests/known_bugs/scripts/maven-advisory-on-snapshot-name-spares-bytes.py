"""Holds if an advisory that names `1-SNAPSHOT` reaches the snapshot's admitted build in `keel
review`.

The build's fetch is refused. Today a review of the build shows no hold, and after `keel review
--revoke` of the snapshot a renamed copy of its jar passes `keel check`. Control: after `keel
revoke` of the snapshot the copy is refused.
"""

import json
import shutil
from pathlib import Path

from lib.ecosystems_kit import Served, central, empty_class, pom, show, write, zipped
from lib.product import Cluster, Lab, require, run_check, wait_for

SNAPSHOT, BUILD = (f"pkg:maven/org.example/lib@1-{it}" for it in ("SNAPSHOT", "20240101.000000-1"))


def check(lab: Lab) -> str:
    repository, feeds = central(lab), Served(lab)
    stem = repository.folder / "org/example/lib/1-SNAPSHOT/lib-1-20240101.000000-1"
    write(Path(f"{stem}.pom"), pom("lib:1-SNAPSHOT"))
    newest = "<timestamp>20240101.000000</timestamp><buildNumber>1</buildNumber>"
    write(stem.with_name("maven-metadata.xml"), f"<metadata><versioning><snapshot>{newest}</snapshot></versioning></metadata>")
    jar = zipped(Path(f"{stem}.jar"), {"lib/lib.class": empty_class("lib")})
    copy = shutil.copy(jar, lab.folder() / "renamed.jar")
    write(feeds.folder / "feed.json", "[]")
    arguments = ["--upstream", f"maven={repository.url}", "--feed", f"{feeds.url}/feed.json", "--refresh", 1]
    with Cluster(lab, mirrors=1, arguments=arguments) as cluster:
        keel = cluster.admin.keel
        keel("fetch", BUILD, "--to", lab.folder()).ok("cannot judge: the build's first fetch")
        affected = [{"package": {"ecosystem": "Maven", "name": "org.example:lib"}, "versions": ["1-SNAPSHOT"]}]
        write(feeds.folder / "feed.json", json.dumps([{"id": "MAL-1", "modified": "2026-01-01T00:00:00Z", "affected": affected}]))
        wait_for(lambda: keel("fetch", BUILD, "--to", lab.folder()).code == 3, 60, "cannot judge: the build is not held")
        shown = "MAL-1" in show(keel("review", BUILD)).text
        show(keel("review", "--revoke", SNAPSHOT, "--yes")).ok("cannot judge: keel review --revoke")
        code = show(keel("check", copy)).code
        cluster.revoke(SNAPSHOT)
        require(keel("check", copy).code == 3, "cannot judge: the copy passes even after keel revoke")
    figure = f"the build's review shows the advisory: {shown}; after `keel review --revoke` a check of its copy exits {code}"
    require(shown and code == 3, figure)
    return figure


run_check(check, setup=False)
