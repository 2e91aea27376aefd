"""Whoever asks for a version below the minimum age is told that this is why it cannot be had."""

import json
import sys

from tests.intake.test_other_indexes import proxy
from tests.intake.test_takedowns import serve
from tests.support.golang import HOST, Proxy

TODAY = "2999-01-01T00:00:00Z"


def test_installers_and_a_review_name_the_minimum_age(make_site, team):
    site = make_site(min_age=86400)
    upstream = site.upstream
    upstream.add_npm("colours", "1.0.0")
    upstream.add_npm("colours", "1.1.0", uploaded=TODAY)
    upstream.add_python("shades", "1.0")
    for name in ("shades", "brand-new"):
        upstream.add_python(name, "1.1", listed={"upload-time": TODAY})
    proxy(team, upstream, "shades")

    def pip(index, wanted):
        words = "install", "--target", site.folder(), "-i", f"{index.url}/simple", wanted
        return site.keel("run", "--", sys.executable, "-m", "pip", *words, code=1).stderr

    for index, wanted in (
        (upstream, "shades==1.1"),
        (team, "shades==1.1"),
        (upstream, "brand-new"),
    ):
        assert "below the minimum age" in pip(index, wanted)
    assert "minimum age" not in pip(upstream, "never-existed")
    folder = site.folder()
    (folder / "package.json").write_text(json.dumps({"dependencies": {"colours": "1.1.0"}}))
    said = site.npm(folder, "install", f"--registry={upstream.url}/npm/", code=1).stderr
    assert "pkg:npm/colours@1.1.0: unlisted (upstream has it, but it is below the minimum" in said
    assert "minimum age of 24 hours" in site.keel("review", "pkg:npm/colours@1.1.0").stdout
    assert "minimum age" not in site.keel("review", "pkg:npm/colours@1.0.0").stdout


def test_a_go_proxy_without_last_modified_dates_a_module_by_its_info(make_site, team, tmp_path):
    for version in ("v1.0.0", "v1.1.0"):
        Proxy(tmp_path / "go").add(f"{HOST}/lib", version)
    serve(team, tmp_path / "go")
    young = f"/{HOST}/lib/@v/v1.1.0.info"
    team.files[young] = team.files[young].replace(b"2020", b"2099")
    site = make_site(upstream=f"golang={team.url}", min_age=86400)
    assert site.agent.get(f"/golang/{HOST}/lib/@v/list").body.split() == [b"v1.0.0"]
    site.fetch(f"pkg:golang/{HOST}/lib@v1.0.0")
    assert "for another" in site.fetch(f"pkg:golang/{HOST}/lib@v1.1.0", code=5).json["reason"]
