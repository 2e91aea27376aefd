"""Reading licences and severities."""

import json

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from keelmirror.authority.rules.policy import scope
from keelmirror.ecosystems.licenses import in_attachment, in_file, in_pom, inherited
from keelmirror.ecosystems.spdx import canonical, is_usable, spdx
from keelmirror.ecosystems.targets import Target
from keelmirror.intake.osv import read_json
from keelmirror.intake.severities import severity_of
from keelmirror.verify.leaves import Range
from tests.support.packages import tar_bytes
from tests.support.upstream import advisory

quick = settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
NAMES = "MIT", "ISC", "SSPL-1.0", "GPL-3.0-only"
EXPRESSIONS = st.recursive(
    st.sampled_from(NAMES),
    lambda part: st.builds(
        str.format, st.sampled_from(["{} AND {}", "{} OR {}", "({} or {})"]), part, part
    ),
    max_leaves=8,
)


@quick
@given(EXPRESSIONS, st.sets(st.sampled_from(NAMES)))
def test_an_expression_means_what_python_makes_of_it(expression, denied):
    formula = expression
    for name in NAMES:
        formula = formula.replace(name, "0" if name in denied else "1")
    assert is_usable(spdx(expression), tuple(denied)) == eval(formula.lower())


@quick
@given(st.lists(st.sampled_from([*NAMES, *"()/+ \n", " OR ", " and ", " WITH "]) | st.text()))
def test_any_text_gives_a_valid_expression(parts):
    assert canonical(spdx("".join(parts)))


def test_a_licence_is_denied_under_its_older_names_and_no_other_is():
    def is_denied(text):
        return not is_usable(spdx(text), ("GPL-3.0-only",))

    for text in (
        *("gpl-3.0", "GPL-3.0+", "GPLv3", "GPL v3 or later", "GPL-3.0-or-later AND Foo"),
        *("GNU General Public License (GPL)", "GPL-3.0-only WITH GCC-exception-3.1"),
        "GNU GENERAL PUBLIC LICENSE\n Version 3, 29 June 2007\n",
    ):
        assert is_denied(text), text
    for text in (
        "LGPL-3.0",
        "GPL-2.0",
        "MIT/GPL-3.0",
        "GNU Library or Lesser General Public License",
    ):
        assert not is_denied(text), text


def test_python_metadata_and_crates_state_their_licences(tmp_path):
    affero = b"Classifier: License :: OSI Approved :: GNU Affero General Public License v3\r\n"
    assert spdx(in_attachment("pypi", b"License: UNKNOWN\r\n" + affero)) == "AGPL-3.0"
    assert in_attachment("pypi", b"License-Expression: MIT\r\n" + affero) == "MIT"
    assert in_attachment("pypi", b"Name: a\n\nLicense: in the description\n") == ""
    (crate := tmp_path / "a").write_bytes(tar_bytes({"a-1/Cargo.toml": '[package]\nlicense="ISC"'}))
    assert in_file(Target("cargo", "a", "1", "a-1.crate"), crate).text == "ISC"


def test_a_severity_is_the_highest_score_or_else_the_databases_word():
    vectors = {
        "CVSS:4.0/AV:N/AC:L/AT:N/PR:N/UI:N/VC:H/VI:H/VA:H/SC:N/SI:N/SA:N": "critical",
        "CVSS:3.1/AV:N/AC:L/PR:N/UI:N/S:U/C:N/I:N/A:H": "high",
        "AV:N/AC:L/Au:N/C:N/I:N/A:P": "medium",
        "CVSS:3.1/AV:?": None,
    }
    for vector, severity in vectors.items():
        assert severity_of([{"score": vector}]) == severity
    assert severity_of([{"score": it} for it in vectors], "LOW") == "critical"
    assert severity_of("odd", "MODERATE") == "medium"


def test_a_record_keeps_only_the_versions_outside_its_ranges():
    events = [{"introduced": "0"}, {"fixed": "2.0"}]
    record = advisory("GHSA-a", "PyPI", "A_b", ["1.0", "3.0"], events, summary="A flaw")
    record["database_specific"] = {"severity": "HIGH"}
    (read,) = read_json(json.dumps(record).encode()).advisories
    (op,) = read.assessments
    assert (op.project, op.versions, op.severity) == ("a-b", ("3.0",), "high")
    assert op.ranges == (Range("", "2.0"),) and not read.claims


@pytest.mark.parametrize(
    ("denied", "text"),
    [
        ("GPL-2.0-only", "BSD and GPLv2 and Public Domain"),
        ("GPL-2.0-only", "GPL-2.0-with-classpath-exception"),
        ("GPL-2.0-only", "BSD, GNU General Public License, version 2"),
        ("GPL-3.0-only", "MIT and GNU General Public License v3 (GPLv3)"),
        ("GPL-3.0-only", "MIT & GPL-3.0"),
        ("GPL-3.0-only", "MIT; GNU_GPL_v3"),
        ("GPL-3.0-only", "GPL 3 or whatever comes next"),
        ("GPL-2.0-only", "GPLv2+ and (MIT or BSD) and Public Domain"),
        ("GPL-2.0-only", "GPLv2+ and (ours or (MIT or BSD))"),
        ("GPL-2.0-only", "GPL 2 or 3, and MIT"),
        ("GPL-2.0-only", "GPLv2, with a bundled parser that is dual MIT/BSD"),
        ("GPL-2.0-only", "GPLv2 with classpath exception"),
        ("GPL-2.0-only", "MIT + GPLv2"),
        ("GPL-3.0-only", "GPLv3 (icons: CC-BY-SA 4.0)"),
        ("CC-BY-SA-4.0", "GPLv3 (icons: CC-BY-SA 4.0)"),
        ("GPL-3.0-only", "GPLv3 (icons: MIT or CC0)"),
        ("GPL-3.0-only", "GPLv3 (code) and CC-BY or CC0 (data)"),
        ("GPL-3.0-only", "GPLv3; the icons are MIT or CC0"),
        ("GPL-3.0-only", "MIT or BSD; the parser is GPLv3"),
        ("AGPL-3.0-only", "AGPL-3.0, either version 3 or later; parts MIT"),
        ("AGPL-3.0-only", "LicenseRef-AGPL-3.0"),
        (
            "AGPL-3.0-only",
            f"{'Copyright A. Person. ' * 12}\n It is under the terms of the GNU AGPL",
        ),
        ("CDDL-1.1", "MIT and Common Development and Distribution License 1.1"),
        ("CC-BY-NC-4.0", "CC BY-NC 4.0"),
        ("CC-BY-NC-SA-4.0", "Creative Commons Attribution-NonCommercial-ShareAlike 4.0"),
        ("CC-BY-SA-3.0", "https://creativecommons.org/licenses/by-sa/3.0/"),
        ("RPL-1.5", "RPL 1.5 License"),
        ("Sleepycat", "Sleepycat License"),
        ("CECILL-2.1", "CEA CNRS Inria Logiciel Libre License, version 2.1 (CeCILL-2.1)"),
    ],
)
def test_a_licence_is_denied_however_it_is_stated(denied, text):
    assert not is_usable(spdx(text), (denied,))
    assert is_usable(spdx(text), ("SSPL-1.0", "GPL-1.0-only", "CC-BY-4.0"))


@pytest.mark.parametrize(
    "text",
    [
        *("MIT or GPLv3", "GPLv3 | MIT", "GPL v3 / BSD", "Dual licensed, GPLv3 and MIT"),
        *("CDDL + GPLv3 with classpath exception", "EPL 2.0, GPL3 w/ CPE", "BSD, GPL-compatible"),
        *("MPL 1.1, GPL 3.0, LGPL 2.1 tri-license", "GPLv3 (or MIT)", "GPLv3; MIT; or BSD"),
        *("GPLv3 and MIT, dual licensed", "Dual licensed: GPLv3; MIT", "GPLv3 or 3-clause BSD"),
        *("ISC and (GPLv3 or MIT) and Public Domain", "GPLv3, or dual MIT/BSD"),
        "GPLv3 (or, at your option, MIT)",
        *("MIT, GPLv3, or BSD", "GPLv2, see http://www.gnu.org/licenses/gpl.html"),
    ],
)
def test_a_choice_in_words_is_still_a_choice(text):
    assert is_usable(spdx(text), ("GPL-3.0-only",))


def test_no_other_field_of_pythons_metadata_hides_a_denied_licence():
    affero = b"Classifier: License :: OSI Approved :: GNU Affero General Public License v3\n"
    mit = b"Classifier: License :: OSI Approved :: MIT License\n"
    for metadata, is_denied in (
        (affero + b"Classifier: License :: Freely Distributable\n", True),
        (b"License: MIT\n" + affero, True),
        (b"License: AGPL v3\n" + mit, True),
        (b"License: MIT\n" + affero + mit, False),
    ):
        assert is_usable(spdx(in_attachment("pypi", metadata)), ("AGPL-3.0-only",)) != is_denied


def test_a_poms_licence_may_be_a_property_of_its_own_or_of_a_relative():
    def pom(*parts):
        parent = "<groupId>a</groupId><artifactId>b</artifactId><version>1</version>"
        return in_pom(f"<project><parent>{parent}</parent>{''.join(parts)}</project>".encode())

    uses = "<licenses><license><name>${license.name}</name></license></licenses>"
    gives = "<properties><license.name>{}</license.name></properties>".format
    assert inherited([pom(uses, gives("GPL-3.0"))]) == "GPL-3.0"
    assert inherited([pom(uses), pom(gives("GPL-3.0"))]) == "GPL-3.0"
    assert inherited([pom(gives("GPL-3.0")), pom(uses, gives("MIT"))]) == "GPL-3.0"


def test_only_the_base_metrics_of_a_cvss_4_vector_count():
    base = "CVSS:4.0/AV:N/AC:L/AT:N/PR:N/UI:N/VC:H/VI:N/VA:N/SC:N/SI:N/SA:N"
    for more in ("", "/E:U", "/MAV:P/MVC:L"):
        assert severity_of([{"score": base + more}]) == "high"


def assessed(ecosystem, project, versions=(), events=None, severity="HIGH"):
    record = advisory("GHSA-a", ecosystem, project, versions, events, summary="A flaw")
    record["database_specific"] = {"severity": severity}
    return read_json(json.dumps(record).encode()).advisories[0]


@pytest.mark.parametrize(("bound", "end"), [("1.2", "1.2.0"), ("v1.02.3", "1.2.3"), ("soon", "")])
def test_a_short_bound_is_filled_in_and_an_odd_one_is_named(bound, end):
    read = assessed("Go", "a.test/b", events=[{"introduced": "0"}, {"fixed": bound}])
    assert read.assessments[0].ranges == (Range("", end),)
    assert (bound in read.unbounded) == (not end)


def test_an_advisory_covers_the_local_builds_of_a_version():
    hold = scope(assessed("PyPI", "a", ["2.5.1"]).assessments[0])
    assert Target("pypi", "a", "2.5.1+cpu").is_reached_by(hold)
