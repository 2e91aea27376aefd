"""Ranges and rows of other ecosystems in a vendor's list."""

import random

import pytest
from packaging.specifiers import SpecifierSet

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.ranges import read_range
from tests.options.marker import for_commands
from tests.support.cluster import running_cluster
from tests.support.faults import valve_to
from tests.support.packages import wheel
from tests.support.upstream import running_upstream

VERSIONS = "0.9.0 1.0.0 1.2.0 1.2.5 1.10.0 2.0.0"


@pytest.mark.parametrize(
    ("kind", "text", "within"),
    [
        ("npm", ">= 1.0.0, < 1.10.0", "1.0.0 1.2.0 1.2.5"),
        ("npm", "<=1.2.0 >0.9.0", "1.0.0 1.2.0"),
        ("npm", "1.2.0 - 1.10.0", "1.2.0 1.2.5 1.10.0"),
        ("npm", "< 1 || = 1.2.5 || >=2", "0.9.0 1.2.5 2.0.0"),
        ("npm", "1.2.x", "1.2.0 1.2.5"),
        ("cargo", "^1.2.1", "1.2.5 1.10.0"),
        ("pypi", "==1.2.*", "1.2.0 1.2.5"),
        ("pypi", "~=1.2", "1.2.0 1.2.5 1.10.0"),
        ("maven", "(,1.0.0],(1.2.0,2.0.0)", "0.9.0 1.0.0 1.2.5 1.10.0"),
        ("pypi", "[1.2.5,]", "1.2.5 1.10.0 2.0.0"),
        ("pypi", "[,1.0.0]", "0.9.0 1.0.0"),
        ("maven", "(1.0.0,1.2.5)", "1.2.0"),
        ("npm", "(1.2.5,)", "1.10.0 2.0.0"),
        ("npm", "1.0.0-0.3 || 2.0.0", "2.0.0"),
        ("npm", "[1.0.0, 1.2.5)", "1.0.0 1.2.0"),
        ("golang", ">= 1.2.0, < v2.0.0", "1.2.0 1.2.5 1.10.0"),
    ],
)
def test_a_range_has_the_versions_between_its_bounds(kind, text, within):
    test = read_range(ecosystem(kind), text)
    assert " ".join(it for it in VERSIONS.split() if test("v" * (kind == "golang") + it)) == within


@pytest.mark.parametrize(
    "text",
    [
        *("", "*", "latest", "4", "1.2", "<", "||", "1.0.0 ||", "<= 1.2", "> 1", "< 1.x"),
        *("< 1.0.0, >= 2.0.0", ">= 1.0.0, >= 2.0.0", ">= 1.0.0, < 2.0.0, 3.0.0", "2.0.0 - 1.0.0"),
        *("(1.0.1, 1.0.4)", "[1.0.1, 1.0.4]", "1.0.1-1.0.3", "1.0.1-1.0.3 || 2.0.0"),
        *("> 1.0.0 < 1.0.0", "< 2.0.0 (fixed)", "!= 1.0.0", "<1.0.0||" * 1000 + "1.0.0"),
    ],
    ids=lambda it: it[:30],
)
def test_what_could_mean_two_things_or_nothing_is_no_range(text):
    assert read_range(ecosystem("npm"), text) is None


def test_bounds_agree_with_pythons_own_reader_of_them():
    draw = random.Random(1)

    def version():
        return ".".join(str(draw.randrange(12)) for _ in range(draw.randint(1, 3)))

    for _ in range(500):
        text = f"{draw.choice(['>', '>='])}{version()}, {draw.choice(['<', '<='])} {version()}"
        test, theirs = read_range(ecosystem("pypi"), text), SpecifierSet(text)
        for each in (version() for _ in range(20)):
            assert bool(test and test(each)) == theirs.contains(each), (text, each)


@for_commands(["revoke", "hold", "release", "who"], "--skip-other-ecosystems")
def test_rows_of_other_ecosystems_are_named_and_passed_over(shared_cluster, tmp_path, command):
    shared_cluster.publish(wheel(tmp_path, name := f"mixed-{command}"))
    rows = f"Ecosystem,Name,Version\nNuGet,Evil.Tool,2.0\nPyPI,{name},<= 1.0\nRubyGems,gem,1\n"
    words = [command, "--from", "-", "--json", *["--yes"] * (command == "revoke")]
    words += ["--reason", "why"] * (command != "who")
    assert "--skip-other-ecosystems" in shared_cluster.keel(*words, input=rows, code=2).output
    words.append("--skip-other-ecosystems")
    assert "line 5" in shared_cluster.keel(*words, input=f"{rows}pip,lib,1\n", code=2).output
    said = shared_cluster.keel(*words, input=rows)
    assert "2 rows of other ecosystems: NuGet Evil.Tool 2.0, RubyGems gem 1" in said.stderr
    assert command == "who" or [*said.json["results"]] == [f"pkg:pypi/{name}@1.0"]


def test_a_range_is_revoked_with_what_only_upstream_lists(tmp_path):
    with running_upstream(tmp_path / "upstream") as upstream:
        for version in ("1.0.0", "1.1.0-rc.1", "1.1.0", "2.0.0"):
            upstream.add_npm("pad", version)
        with running_cluster(tmp_path / "site", mirrors=1, **upstream.options) as cluster:
            words = "revoke", "--from", "-", "--reason", "why", "--json"
            rows = 'Package,Affected versions\npad,"> 1.0.0, < 2.0.0"\n'
            meant = ["pkg:npm/pad@1.1.0-rc.1", "pkg:npm/pad@1.1.0"]
            said = cluster.keel(*words, "--ecosystem=npm", "--dry-run", input=rows)
            assert "is 2 versions: 1.1.0-rc.1, 1.1.0" in said.stderr
            said = cluster.keel(*words, "--ecosystem=npm", "--yes", input=f"{rows}pad,>=3", code=5)
            assert said.json["results"] == dict.fromkeys(meant, "done")
            for version, code in {"1.0.0": 0, "1.1.0": 3, "2.0.0": 0}.items():
                cluster.keel("fetch", f"pkg:npm/pad@{version}", "--to", tmp_path / "to", code=code)
            cluster.keel(*words, "--yes", input="pad@>=3.0.0", code=5)
            cluster.stop("intake-0")
            said = cluster.keel(*words, "--yes", "--timeout=5", input="other@<2.0.0", code=6)
            assert "the range may have more" in said.output


def test_a_range_is_not_called_done_by_a_mirror_that_lags(make_cluster, tmp_path):
    cluster = make_cluster(authorities=1, mirrors=1)
    with valve_to(cluster.url("authority-0")) as valve:
        cluster.detour("mirror-0", {"authority-0": valve.url})
        cluster.publish(wheel(tmp_path, "lib", "1.1"))
        cluster.keel("fetch", "pkg:pypi/lib@1.1", "--to", tmp_path / "to")
        valve.holds = "news"
        cluster.publish(wheel(tmp_path, "lib", "1.2"))
        words = "hold", "--from", "-", "--ecosystem", "pypi", "--reason", "why"
        assert "may be left out" in cluster.keel(*words, input="lib<2", code=4).output


@pytest.mark.parametrize("line", ["stealer (1.0.1, 1.0.4)", "stealer 1.0.1-1.0.3 || 2.0.0"])
def test_a_line_that_may_be_a_list_or_a_range_is_refused(shared_cluster, line):
    words = "revoke", "--from", "-", "--ecosystem=npm", "--reason", "why", "--yes"
    shared_cluster.keel(*words, input=line, code=2)
