"""No command or option lacks a test, and a marker alone does not make one."""

import sys
from contextlib import nullcontext

import pytest

from tests.options.inventory import HELP, all_usages, commands, usages_in
from tests.options.marker import requiring
from tests.support.cluster import run


def test_every_command_and_option_has_a_test(pytestconfig):
    # Collected afresh, as this run may hold only some of the tests.
    command = sys.executable, "-m", "tests.options.marker", "tests"
    tested = set(run(command, cwd=pytestconfig.rootpath).json)
    for usage in list(tested):
        name, _, last = usage.rpartition(" ")
        if name in commands() and last.startswith("-") and last not in HELP:
            tested.add(name)
    untested = sorted(all_usages() - tested)
    assert not untested, f"no test has @pytest.mark.option for: {', '.join(untested)}"


def test_the_inventory_has_every_kind_of_option():
    kinds = {"--version", "run", "run --start", "log -n", "hold --yes", "token issue --scope"}
    assert kinds <= all_usages()


@pytest.mark.parametrize(
    ("line", "used"),
    [
        ("token list --dir=a", {"token list", "token list --dir"}),
        ("hold --reason --json", {"hold", "hold --reason"}),
        ("hold -- --json", {"hold"}),
        ("hold --json --help", {"hold --help"}),
        ("run pip --start", {"run"}),
    ],
)
def test_only_an_option_that_is_acted_on_counts(line, used):
    assert usages_in(line.split()) == used


@pytest.mark.parametrize(
    ("line", "counts"),
    [("down --dir a", True), ("down", False), ("down --dir a b", False), ("token list", False)],
)
def test_a_marked_test_fails_unless_it_runs_its_option(keel, line, counts):
    failure = pytest.raises(pytest.fail.Exception, match="never ran: down --dir")
    with nullcontext() if counts else failure, requiring({"down --dir"}):
        keel(*line.split(), code=None)
