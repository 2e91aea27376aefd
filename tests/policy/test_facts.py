"""Reading licences and severities."""

import json

from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from keelmirror.ecosystems.licenses import in_attachment, in_file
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
