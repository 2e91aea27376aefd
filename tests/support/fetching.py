"""`keel fetch` from chosen mirrors, and some packages to fetch."""

from keelmirror.ecosystems.targets import parse_target
from tests.support.packages import npm_tarball

TARGETS = ["pkg:npm/small@1.0.0", "pkg:npm/small@1.1.0", "pkg:npm/large@1.0.0"]


def fetch(cluster, mirrors, targets, folder, *, code=0, timeout=30, home="home", config=None):
    return cluster.keel(
        *("fetch", "--json", "--timeout", timeout, "--to", folder / "out", *targets),
        home=folder / home,
        env={"KEEL_MIRRORS": ",".join(mirrors)},
        config=config,
        code=code,
    )


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.glob("out/*")}


def publish(cluster, folder, *names, **options):
    cluster.publish(*(npm_tarball(folder, name, "1.0.0", **options) for name in names))
    return [parse_target(f"pkg:npm/{name}@1.0.0") for name in names]
