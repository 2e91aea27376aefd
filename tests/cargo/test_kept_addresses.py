"""What Cargo keeps from a run under keel serves a later run without it."""

from contextlib import contextmanager

from tests.support import cargo
from tests.support.cargo import Index, write


@contextmanager
def with_own_index(site, trial, name):
    index = Index(trial.folder / "own", "files/{version}/{crate}")
    trial.publish(index.add(name))
    with index.served():
        settings = trial.user / ".cargo/config.toml"
        own = settings.read_text().replace(site.index.url, index.url)
        write(settings, f'build.rustflags = ["--cfg", "own"]\n{own}')  # so it keeps its own cache
        cargo.project(trial.project, {name: "1"}, [name])
        yield index


def test_cargo_without_keel_downloads_from_an_index_with_unusual_addresses(site, trial, name):
    with with_own_index(site, trial, name):
        trial.run("cargo", "fetch")
        next(trial.user.glob(f".cargo/registry/cache/*/{name}-*")).unlink()
        trial.plain("cargo", "fetch", "--locked")
        next(trial.user.glob(f".cargo/registry/cache/*/{name}-*")).unlink()
        trial.run("cargo", "fetch", "--locked")


def test_an_index_that_is_down_keeps_the_addresses_that_cargo_had(site, trial, name):
    with with_own_index(site, trial, name) as index:
        trial.plain("cargo", "fetch")
        away = (config := index.folder / "index/config.json").rename(trial.folder / "away")
        trial.run("cargo", "update")
        away.rename(config)
        next(trial.user.glob(f".cargo/registry/cache/*/{name}-*")).unlink()
        trial.plain("cargo", "fetch", "--locked")
