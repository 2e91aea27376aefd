"""The page should show a repository's tags, find an image by its short digest, and mark a hold that has ended (INC-3).

Trigger: plain use. An image is pushed with a tag. The repository's page lists its layer and its configuration as versions, and
has the tag nowhere. The first 12 digits of its digest find nothing. And a hold that has ended loses its note "now allowed"
once its project is held, so it reads as if it still stood.
Causes: `describe_package` (dashboard/packages.py) lists only entries. `find_targets` (dashboard/search.py) takes only whole
digests. `_subject` (dashboard/recent.py) leaves the note out whenever the target is held, by whichever hold.
Controls: the tag can be pulled, the whole digest is found, and the ended hold has its note before the wider one.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, image, started_gateway
from product import Cluster, Short, require, run_check, tarball, wait_for
from web2_kit import Page

TAG = "stable-one"
PATIENCE = 180


def patiently(step, otherwise):
    def attempt():
        try:
            return step()
        except Short as trouble:
            return print(trouble)

    return wait_for(attempt, PATIENCE, f"cannot judge: {otherwise}", 1)


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        page, (_, address), wrong = Page(cluster), started_gateway(lab, cluster.client()), []
        repository, pushed = Repository(address, "acme/app", write_token(cluster)), image()
        digits = pushed.digest.removeprefix("sha256:")
        patiently(lambda: repository.push(pushed, TAG), "the image was not pushed")
        patiently(lambda: repository.get(TAG).body == pushed.data, "the tag cannot be pulled")
        shown = patiently(lambda: page.open(str(repository)), "the repository has no page")
        if TAG not in json.dumps(shown):
            versions = [it["version"][:19] for it in shown["files"]]
            wrong.append(
                f"the page of a repository of one image lacks its tag, and has the versions {versions}"
            )

        def search(text):
            return json.dumps(page.get("search", q=text)["results"])

        patiently(lambda: digits in search(digits), "the whole digest is not found")
        if patiently(lambda: search(digits[:12]), "the search got no answer") == "[]":
            wrong.append("the first 12 digits of the image's digest find nothing")

        def first_hold():
            events = page.get("stops")["events"]
            return next(
                (
                    it["subjects"][0]
                    for it in events
                    if (it["action"], it["reason"]) == ("hold", "INC-11")
                ),
                {},
            )

        package = tarball(lab.folder(), "colours", "1.0.0")
        patiently(lambda: cluster.publish(package), "the package was not published")
        patiently(lambda: page.hold(package.purl, "INC-11"), "the hold got no answer")
        patiently(lambda: page.open(package.purl)["state"] == "held", "the version is not held")
        patiently(
            lambda: page.hold(package.purl, "a false alarm", "release"), "the release got no answer"
        )
        patiently(
            lambda: first_hold().get("now"), "the ended hold has no note even with no other hold"
        )
        patiently(lambda: page.hold("pkg:npm/colours", "INC-22"), "the wider hold got no answer")
        patiently(lambda: page.open(package.purl)["state"] == "held", "the project is not held")
        subject = patiently(first_hold, "the ended hold is not listed")
        if not (subject.get("now") or "ended" in json.dumps(subject)):
            wrong.append(f"after a wider hold, nothing says that the first has ended: {subject}")
    require(not wrong, f"{len(wrong)} of 3 are wrong: {'; '.join(wrong)}")
    return "the page shows the tag, finds the short digest and marks the ended hold"


run_check(check, setup=not Path(".venv/bin/keel").exists())
