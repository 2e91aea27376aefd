"""A varied history, made with the released keel's own commands."""

import random
import zipfile

from keelmirror.ecosystems.targets import parse_target
from tests.migration.upgrading import answer, assert_states, digest_of
from tests.support.cluster import eventually
from tests.support.operating import admin, token
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.tools import js_path
from tests.support.upstream import advisory

WHO = "zora-the-operator"  # a token that does some of it
BULK = 120  # files in one write: more than go straight into the index of digests
OPEN = [{"introduced": "0"}]
CLOSED = [{"introduced": "1.2"}, {"fixed": "2.0"}]


def file_of(name, version="1.0", suffix="-py3-none-any.whl"):
    return f"pkg:pypi/{name}@{version}?file_name={name}-{version}{suffix}"


PEOPLES = {
    "pkg:pypi/plain@1.0": "allowed",
    "pkg:pypi/plain@9.0": "unlisted",
    "pkg:pypi/large@1.0": "allowed",
    "pkg:pypi/described@1.0": "allowed",
    "pkg:pypi/bulk7@1.0": "allowed",
    "pkg:npm/@my/lib@1.0.0": "allowed",
    "pkg:npm/@my/lib@1.1.0": "revoked",
    "pkg:npm/@my/lib@2.0.0": "allowed",
    "pkg:npm/@my/lib@3.0.0": "allowed",
    "pkg:pypi/byversion@1.0": "revoked",
    "pkg:pypi/byversion@2.0": "allowed",
    file_of("byfile"): "revoked",
    file_of("byfile", suffix=".tar.gz"): "allowed",
    "pkg:pypi/bydigest@1.0": "revoked",
    "pkg:pypi/heldproject@1.0": "held",
    "pkg:pypi/heldproject@2.0": "revoked",
    "pkg:pypi/heldversion@1.0": "held",
    "pkg:pypi/heldversion@2.0": "allowed",
    file_of("heldfile"): "held",
    file_of("heldfile", suffix=".tar.gz"): "allowed",
    "pkg:pypi/helddigest@1.0": "held",
    "pkg:pypi/partly@1.0": "held",
    "pkg:pypi/partly@2.0": "allowed",
    "pkg:pypi/cleared@1.0": "allowed",
}

INTAKES = {
    "pkg:npm/named@1.0.0": "revoked",
    "pkg:npm/named@2.0.0": "allowed",
    "pkg:npm/doubted@1.0.0": "held",
    "pkg:npm/doubted@2.0.0": "allowed",
    "pkg:npm/twice@1.0.0": "held",
    "pkg:npm/pardoned@1.0.0": "allowed",
    "pkg:npm/excused@1.0.0": "allowed",
    "pkg:npm/open@1.0.0": "held",
    "pkg:npm/open@2.0.0": "allowed",
    "pkg:npm/overruled@1.0.0": "allowed",
    "pkg:npm/both@1.0.0": "held",
    "pkg:npm/both@2.0.0": "held",
    "pkg:npm/shadowed@1.0.0": "held",
    "pkg:npm/seconded@1.0.0": "held",
    "pkg:npm/runbook@1.0.0": "held",
    "pkg:npm/runbook@2.0.0": "held",
    "pkg:npm/first@1.0.0": "held",
    "pkg:npm/first@2.0.0": "held",
    "pkg:npm/cited@1.0.0": "held",
    "pkg:pypi/ranged@1.0": "allowed",
    "pkg:pypi/ranged@1.5": "held",
    "pkg:pypi/ranged@1.6": "allowed",
    "pkg:pypi/ranged@2.0": "allowed",
    "pkg:pypi/pulled@1.0": "allowed",
    "pkg:pypi/pulled@2.0": "held",
    "pkg:pypi/pulled@3.0": "allowed",
    file_of("pulled", suffix=".tar.gz", version="4.0"): "held",
    file_of("pulled", version="4.0"): "allowed",
}

_REVOKING = [advisory("MAL-named", "npm", "named", ["1.0.0"])]
_RANGES = [
    *(
        advisory(f"MAL-{it}", "npm", it, events=OPEN)
        for it in ("open", "overruled", "both", "shadowed")
    ),
    *(advisory(f"MAL-{it}", "PyPI", it, events=CLOSED) for it in ("ranged", "unasked")),
]
_IN_REVIEW = [
    *(
        advisory(f"MAL-{it}", "npm", it, ["1.0.0"])
        for it in (
            "doubted",
            "twice",
            "pardoned",
            "excused",
            "seconded",
            "runbook",
            "first",
            "cited",
        )
    ),
    advisory("MAL-again", "npm", "twice", ["1.0.0"]),
    advisory("MAL-mass", "npm", "mass", [f"1.0.{n}" for n in range(501)]),  # trips the brake
]
ADVISORIES = [*_REVOKING, *_RANGES, *_IN_REVIEW]


def metadata_of(path):
    with zipfile.ZipFile(path) as archive:
        return archive.read(next(it for it in archive.namelist() if it.endswith("/METADATA")))


def hold(cluster, *targets, reason, **options):
    cluster.keel("hold", "--reason", reason, *targets, **options)


def make_peoples_history(site):
    """Leaves the configurations `operator.toml`, `publisher.toml` and `leaver.toml` in its base."""
    old, dist, base = site.old, site.dist, site.old.base
    token(old, "issue", WHO, "--out", base / "operator.toml", "--scope=revoke", "--scope=audit")
    scopes = "--scope=publish", "--prefix=pypi/team-"
    token(old, "issue", "publisher", "--out", base / "publisher.toml", *scopes)
    token(old, "issue", "leaver", "--out", base / "leaver.toml")
    operator = {"config": base / "operator.toml"}

    for name in ("described", "bydigest", "helddigest", "cleared"):
        wheel(dist, name)
    for name in ("plain", "byfile", "heldfile"):
        wheel(dist, name)
        sdist(dist, name)
    for name in ("byversion", "heldproject", "heldversion", "partly"):
        wheel(dist, name, "1.0")
        wheel(dist, name, "2.0")
    wheel(dist, "large", files={"large/data": random.Random(0).randbytes(3 << 20)})
    for version in ("1.0.0", "1.1.0", "2.0.0"):
        npm_tarball(dist, "@my/lib", version)
    old.publish(dist)
    old.publish(npm_tarball(dist, "@my/lib", "3.0.0"), "--tag", "next")
    _deprecate(old, "@my/lib@1.0.0", "use 2")

    (base / "METADATA").write_bytes(metadata_of(wheel(dist, "described")))
    digests = wheel(dist, "bydigest"), wheel(base / "never", "never"), base / "METADATA"
    old.revoke(*map(digest_of, digests), reason="bad bytes", **operator)
    old.revoke(_manifest_of(site, "pkg:npm/@my/lib@2.0.0"), reason="bad bytes", **operator)
    versions = "pkg:pypi/byversion@1.0", "pkg:pypi/heldproject@2.0", "pkg:npm/@my/lib@1.1.0"
    old.revoke(*versions, file_of("byfile"), reason="bad code", **operator)
    projects = (f"pkg:pypi/{name}" for name in ("heldproject", "partly", "cleared"))
    hold(old, *projects, reason="a stolen account", **operator)
    hold(old, "pkg:pypi/heldversion@1.0", file_of("heldfile"), reason="odd code", **operator)
    hold(old, digest_of(wheel(dist, "helddigest")), reason="odd bytes", **operator)
    old.keel("release", "pkg:pypi/partly@2.0", "pkg:pypi/cleared", **operator)

    token(old, "withdraw", "leaver")
    admin(old, "rotate-key", "authority-0")
    old.publish(*(wheel(base / "bulk", f"bulk{number}") for number in range(BULK)))


def _manifest_of(site, target):
    """The digest of what listings show of a file."""
    with site.catalog("authority-0") as catalog:
        ((_, entry),) = catalog.view().leaves(parse_target(target).prefix)
    return f"sha256:{entry.manifest.digest.hex()}"


def _deprecate(cluster, spec, text):
    (folder := cluster.base / "deprecating").mkdir()
    login = f"//127.0.0.1:{cluster.agent_port()}/npm/:_authToken={cluster.admin_config.token}\n"
    (folder / ".npmrc").write_text(login)
    env = {"PATH": js_path(cluster.base / "js"), "HOME": str(folder)}
    cluster.keel("run", "--", "npm", "deprecate", spec, text, cwd=folder, env=env)
    cluster.keel("agent", "--stop")


def make_intakes_history(site):
    """`unasked` has a closed range and nothing in the catalog."""
    old, upstream = site.old, site.upstream
    for target in INTAKES:
        name, _, version = target.partition("/")[2].partition("?")[0].partition("@")
        (upstream.add_npm if target.startswith("pkg:npm") else upstream.add_python)(name, version)
    upstream.add_python("pulled", "4.0", build=sdist)
    old.keel("fetch", "--to", "admitted", *INTAKES)

    hold(old, "pkg:npm/first", reason="ours came first")
    site.tell(_REVOKING)
    site.tell(ADVISORIES)
    gone = "pulled-2.0-py3-none-any.whl", "pulled-3.0-py3-none-any.whl", "pulled-4.0.tar.gz"
    upstream.pypi["pulled"] = {k: v for k, v in upstream.pypi["pulled"].items() if k not in gone}
    eventually(lambda: answer(old, "pkg:pypi/pulled@3.0").state == "held")

    hold(old, "pkg:npm/both@1.0.0", "pkg:npm/seconded@1.0.0", reason="ours on top")
    hold(old, "pkg:npm/runbook", "pkg:npm/shadowed", reason="ours on top")
    cited = digest_of(npm_tarball(old.base / "copies", "cited"))
    hold(old, cited, reason="MAL-cited: we have confirmed it")
    old.keel(
        "release",
        *("pkg:npm/pardoned@1.0.0", "pkg:npm/open@2.0.0", "pkg:npm/overruled"),
        *("pkg:pypi/ranged@1.6", "pkg:pypi/pulled@3.0"),
        "pkg:npm/excused@1.0.0?file_name=excused-1.0.0.tgz",
    )
    site.settle()
    assert_states(old, INTAKES)
