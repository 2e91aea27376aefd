"""The rules for restricted names, their placeholders, and publishers' own holds."""

import random
from functools import partial

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.authority.rules import deleting, marking, policy, restricting, staged_publishes
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.unshared import ALL_VERSIONS
from keelmirror.catalog.placeholders import PLACEHOLDER, placeholder_key
from keelmirror.catalog.tables import RESTRICTIONS
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.cli.listing import read_prefix
from keelmirror.errors import BadAnswer
from keelmirror.node.restrictions import NAMING_SETTINGS, redacted
from keelmirror.trust.policy import GroupRights, JobRule, PeopleRule, SignInPolicy
from keelmirror.trust.restrictions import ANY_NAME, ReadAccess
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import FORMAT, Project, State, own_key, project_prefix
from keelmirror.verify.proofs import open_branch
from keelmirror.wire.writes import FinishUpgrade, Stop, Take
from tests.support.authority import upload
from tests.support.plans import NOW, ROOT, add, digest_of, hold, release

CI, OTHER_CI = (Grant(it, ("read", "publish"), ("pypi/a",)) for it in ("ci", "other"))
OWN = "pkg:pypi/a@1.0"


@pytest.mark.parametrize(
    ("rights", "readable"),
    [
        ((), "p"),
        (("npm/",), "p"),
        (("npm/@a/",), "pwo"),
        (("npm/@a/web-",), "pw"),
        (("npm/@a/pay-",), "pkl"),
        (("npm/@a/pay-l",), "pl"),
        (("npm/@a/", "npm/@a/pay-"), "pwokl*"),
        (("*",), "pwokl*"),
    ],
)
def test_a_right_opens_only_its_part_of_the_longest_restricted_prefix(rights, readable):
    names = "npm/pad", "npm/@a/web-ui", "npm/@a/other", "npm/@a/pay-keys", "npm/@a/pay-ledger"
    access = ReadAccess(("npm/@a/", "npm/@a/pay-"), rights)
    pairs = zip("pwokl*", (*names, ANY_NAME), strict=True)
    assert "".join(letter for letter, name in pairs if access.may_read(name)) == readable


prefixes = st.lists(st.text("ab", min_size=1, max_size=3), max_size=4).map(tuple)


@given(prefixes, prefixes, st.text("ab", max_size=3), st.text("ab", max_size=3))
def test_the_shortcuts_agree_with_the_rule(restricted, rights, start, rest):
    access = ReadAccess(restricted, rights)
    assert access.is_limited or access.may_read(start + rest)
    assert not (access.closes(start) and access.may_read(start + rest))


def test_a_warning_names_only_what_may_be_read():
    said = "pkg:npm/%40a/pay-x@1.0, held, has the bytes of pkg:npm/pad@1.0 (pkg:npm/@a/pay-y)."
    assert redacted(ReadAccess(("npm/@a/pay-",)), [said]) == [
        "a restricted package, held, has the bytes of pkg:npm/pad@1.0 (a restricted package)."
    ]


def test_groups_and_jobs_get_the_prefixes_of_their_own_rules():
    groups = {"pay": GroupRights(("read",), read=("npm/pay-",)), "*": GroupRights(("read",))}
    jobs = tuple(
        JobRule("https://ci", "keel", {"repository": name}, scopes=("read",), read=read)
        for name, read in (("acme/pay", ("npm/pay-",)), ("acme/*", ()))
    )
    rules = SignInPolicy(PeopleRule("https://id", "keel-people", groups), jobs)
    for name, reads in (("pay", ("npm/pay-",)), ("web", ())):
        grant = rules.people.grant({"email": "a@example.com", "groups": [name]}, 0)
        assert grant.reads == reads and rules.longest_life(grant)
        assert not rules.longest_life(replace(grant, reads=("*",)))
        claims = {"iss": "https://ci", "aud": "keel", "sub": "job", "repository": f"acme/{name}"}
        assert rules.read_grant(jobs, claims, 1).reads == reads


def test_the_groups_of_settings_that_have_names_are_known_to_mirrors():
    groups = ALL_VERSIONS, deleting.PROPOSED, deleting.UNFREED, marking.SWEEPS, policy.WAIVERS
    assert {*NAMING_SETTINGS} == {*groups, staged_publishes.STAGED}


def completed(offline, change=lambda plan: None, **options):
    """One version, as the leader makes it. Returns how many placeholders that has."""
    change(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW))
    restricting.complete(plan, **options)
    if plan.changes:
        offline.put(plan.changes)
    return sum(it == PLACEHOLDER for it in plan.changes.values())


def restriction(offline, prefix):
    value = msgspec.json.encode({**offline.catalog.view().restrictions, prefix: []})
    return lambda plan: plan.put_setting(*RESTRICTIONS, value)


def test_a_crates_other_spelling_is_restricted_too(offline):
    keys = {it: own_key(project_prefix("cargo", it)) for it in ("a_pay_x", "a-pay_y", "a_web")}
    offline.put({key: Project("cargo", name) for name, key in keys.items()})
    completed(offline, restriction(offline, prefix := read_prefix("cargo/A_pay-")))
    view, names = offline.catalog.view(), [f"cargo/{it}" for it in keys]
    assert [bool(view.at(placeholder_key(it))) for it in keys.values()] == [True, True, False]
    assert [*map(ReadAccess((prefix,)).may_read, names)] == [False, False, True]
    assert all(map(ReadAccess((prefix,), (prefix,)).may_read, names))


def test_a_stop_that_reaches_too_far_does_not_name_a_restricted_package(offline):
    offline.write(own := add("a", seed="same"), add("pay-x", seed="same"))
    completed(offline, restriction(offline, "pypi/pay-"))
    team = Grant("team", ("read", "revoke"), ("pypi/a",))
    for target in (OWN, digest_of(own)):
        op = Stop("revoke", target, "a flaw")
        assert "a restricted package, which has" in offline.objection(op, grant=team)
        assert "pypi/pay-x" in offline.objection(op, grant=replace(team, reads=("pypi/pay-",)))


def projects(names):
    return {own_key(project_prefix("npm", it)): Project("npm", it) for it in names}


def test_many_projects_get_placeholders_in_slices_and_then_no_proof_shows_one(offline):
    restrict = partial(restriction, offline)
    closed = projects(f"pay-{it}" for it in range(3 * restricting.SLICE))
    offline.put(closed | projects(["key", "open"]))
    assert completed(offline) == 0
    counts = [completed(offline, restrict("npm/pay-"))]
    assert completed(offline, urgent=True) == 0
    (new,) = projects(["pay-"]).items()  # before where it has got to
    assert completed(offline, lambda plan: plan.put(*new), urgent=True) == 1
    counts.append(completed(offline, restrict("npm/key")))
    while restricting.has_work(offline.catalog.view()):
        counts.append(completed(offline))
    assert len(counts) == 4 and max(counts) <= restricting.SLICE + 10

    view, chance = offline.catalog.view(), random.Random(1)
    for key in (*closed, new[0], *projects(["key"])):
        near = int.from_bytes(key[:12]) ^ 1 << chance.randrange(1, 80)
        absent = near.to_bytes(12) + chance.randbytes(chance.choice((0, 6, 12)))
        assert view.proved(absent) == []
        assert not any(
            name in row for _, row in view.branch(absent).leaves for name in (b"pay-", b"key")
        )
    assert view.at(placeholder_key(project_prefix("npm", "open"))) == []


@pytest.mark.parametrize("length", [12, 18, 24])
def test_a_placeholder_cannot_prove_its_own_project_absent(offline, length):
    (key,) = leaves = projects(["pay"])
    offline.put(leaves | {placeholder_key(key): PLACEHOLDER})
    branch = offline.catalog.view().branch(placeholder_key(key))
    whole = replace(branch, leaves=[(placeholder_key(key), branch.leaves[0][1])])
    with pytest.raises(BadAnswer, match="turns away"):
        open_branch(key[:length], whole)


@pytest.fixture
def own(offline):
    offline.write(add("a"), add("b"), Take(upload("a-public").entry), FinishUpgrade(FORMAT))
    assert offline.catalog.view().setting(*FORMAT_SETTING) == b"%d" % FORMAT
    return offline


def test_a_publisher_stops_nothing_but_versions_of_its_own(own):
    for op in (
        hold("pkg:pypi/a"),
        hold("pkg:pypi/b@1.0"),
        hold("pkg:pypi/a-public@1.0"),
        hold("pkg:pypi/a@2.0", even_unknown=True),
        Stop("revoke", OWN, "for good"),
        Stop("release", OWN, overrule=True),
    ):
        assert "lacks the scope revoke" in own.objection(op, grant=CI)


@pytest.mark.parametrize("order", [(CI, None), (None, CI), (OTHER_CI, CI)])
def test_a_publisher_does_not_end_a_hold_that_someone_else_has_placed_too(own, order):
    for grant in order:
        own.write(hold(OWN), **{"grant": grant} if grant else {})
    assert "not only its own" in own.objection(release(OWN), grant=CI)
    assert own.verdict(OWN).state is State.HELD
    own.write(release(OWN))
    assert own.verdict(OWN).state is State.ALLOWED


@pytest.mark.parametrize("other", ["pkg:pypi/a", f"{OWN}?file_name=a-1.0.tar.gz"])
def test_a_publishers_release_leaves_wider_and_narrower_holds(own, other):
    own.write(hold(OWN), grant=CI)
    own.write(hold(other))
    for _ in range(2):
        own.write(release(OWN), grant=CI)
        assert own.states(OWN) == {"a-1.0.tar.gz": State.HELD}
    own.write(release(other))
    assert own.verdict(OWN).state is State.ALLOWED


@pytest.mark.parametrize("reasons", [("no notes", "it corrupts data"), ("broken", "broken")])
def test_neither_of_two_publishers_ends_the_hold_that_they_share(own, reasons):
    for grant, reason in zip((CI, OTHER_CI), reasons, strict=True):
        own.write(Stop("hold", OWN, reason), grant=grant)
    for grant in (CI, OTHER_CI):
        assert "not only its own" in own.objection(release(OWN), grant=grant)
    assert all(it in own.verdict(OWN).reason for it in reasons)


def test_a_publishers_hold_outlasts_a_release_that_was_decided_before_it(own):
    own.write(hold(OWN))
    late = Stop("release", OWN, seen=own.version)
    own.write(Stop("hold", OWN, "it corrupts data"), grant=CI)
    own.write(late)
    assert own.verdict(OWN).state is State.HELD


@pytest.mark.parametrize(
    ("typed", "closed", "other"),
    [
        ("maven/com.acme", ["com.ACME/x", "com.Acme.pay/x"], "com.acne/x"),
        ("maven/com.acme.*", ["com.acme/x", "com.acme.pay/x"], "com.acmes/x"),
        ("maven/com.acme:Led", ["com.Acme/ledger", "com.acme/Ledger"], "com.acme.pay/Ledger"),
        ("npm/@ACME/", ["@ACME/x", "@acme/x"], "@acmes/x"),
        ("golang/example.com/acme/", ["example.com/Acme/x"], "example.com/acmes/x"),
    ],
)
def test_no_other_spelling_of_a_name_is_open(offline, typed, closed, other):
    kind = (prefix := read_prefix(typed)).partition("/")[0]
    keys = {it: own_key(project_prefix(kind, it)) for it in (*closed, other)}
    offline.put({key: Project(kind, name) for name, key in keys.items()})
    completed(offline, restriction(offline, prefix))
    for name, key in keys.items():
        assert ReadAccess((prefix,)).may_read(f"{kind}/{name}") == (name == other)
        assert ReadAccess((prefix,), (prefix,)).may_read(f"{kind}/{name}")
        assert bool(offline.catalog.view().at(placeholder_key(key))) == (name != other)


def test_a_right_does_not_open_a_prefix_that_is_restricted_in_another_case():
    access = ReadAccess(("generic/Pay/", "generic/pay/"), ("generic/Pay/",))
    assert access.may_read("generic/Pay/x") and not access.may_read("generic/pay/x")
