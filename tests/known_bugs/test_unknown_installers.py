"""Open bugs of programs that install, and that keel does not know as installers."""

import sys

import pytest

from tests.intake.conftest import site, team, upstream
from tests.support.known_bugs import expect_fixed
from tests.support.upstream import Said

__all__ = ["site", "team", "upstream"]


@pytest.mark.known_bug("run-unknown-installer-skips-dead-index")
def test_no_namesake_takes_the_place_of_a_dead_indexs_package(site, upstream, team, tmp_path):
    upstream.add_python(name := "skipped", "99")
    team.add_python(name, "1")
    team.twists[".*"] = lambda _: Said(504)
    (tool := tmp_path / "tool.py").write_text("import pip, sys; sys.exit(pip.main(sys.argv[1:]))")
    indexes = f"--index-url={team.url}/simple", f"--extra-index-url={upstream.url}/simple"
    words = "install", "--retries=1", *indexes, "--target", (folder := site.folder()), name
    result = site.keel("run", "--", sys.executable, tool, *words, code=None)
    expect_fixed(not [*folder.glob("*.dist-info")], result.output)
