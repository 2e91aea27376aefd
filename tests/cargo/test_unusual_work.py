"""Crates, homes and scripts that are less usual, under `keel run`."""

import shutil

import pytest

from tests.support import cargo
from tests.support.cargo import write
from tests.support.paths import REASON
from tests.support.tools import CARGO

pytestmark = pytest.mark.xdist_group("cargo-unusual")


@pytest.mark.parametrize("command", ["clippy", "check"])
def test_a_cargo_without_any_of_keels_wrappers_is_vetted(site, trial, name, command):
    witness = trial.dist / "ran"
    script = f'fn main() {{ std::fs::write("{witness}", "").unwrap(); }}'
    site.index.add(name, files={"build.rs": script})
    cargo.project(trial.project, {name: "1"})
    write(trial.project / "home/config.toml", (trial.user / ".cargo/config.toml").read_text())
    write(trial.project / "forks", '#!/bin/sh\n"$@"\nexit $?\n')
    own = "CARGO_HOME=$PWD/home RUSTC_WRAPPER=$PWD/forks RUSTC_WORKSPACE_WRAPPER=env"
    trial.run("sh", "-c", f"{own} {CARGO} {command}")
    witness.unlink()
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    for _ in ("warm", "cold"):
        result = trial.run("sh", "-c", f"{own} {CARGO} {command}", code=None)
        assert result.returncode and REASON in result.output and not witness.exists()
        shutil.rmtree(trial.project / "target", ignore_errors=True)


def test_a_compiler_that_a_script_starts_shows_its_log(trial):
    write(trial.project / "a.rs", "fn main() {}")
    rustc = next(CARGO.parent.glob("env/bin/rustc"))
    assert "INFO" in trial.run("sh", "-c", f"RUSTC_LOG=info {rustc} --emit=metadata a.rs").stderr


def test_a_cargo_with_its_own_home_vendors_no_stopped_crate(site, trial, name):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"})
    write(trial.project / "home/config.toml", (trial.user / ".cargo/config.toml").read_text())
    script = f"CARGO_HOME=$PWD/home {CARGO} vendor --respect-source-config"
    trial.run("sh", "-c", script)
    shutil.rmtree(vendored := trial.project / "vendor")
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    assert REASON in trial.run("sh", "-c", script, code=3).output and not [*vendored.glob("*/*")]


def test_a_cargo_without_keels_variables_is_refused_for_its_lockfile(site, trial, name):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"})
    trial.run("cargo", "fetch")
    trial.plain("cargo", "fetch")
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    program, manifest = next(CARGO.parent.glob("env/bin/cargo")), trial.project / "Cargo.toml"
    command = program, "check", "--offline", "--manifest-path", manifest
    for run in (trial.run, trial.below_gate_alone):
        result = run("env", "-i", f"HOME={trial.user}", f"PATH={program.parent}", *command, code=3)
        assert REASON in result.stderr and not [*trial.project.glob("target/*/deps/*")]


@pytest.mark.parametrize("source", ["a folder", "a registry"])
def test_a_first_install_is_recorded_in_the_users_home(site, trial, name, source):
    cargo.project(trial.project, {})
    site.index.add(name, files={"src/main.rs": "fn main() {}"})
    settings = (trial.user / ".cargo/config.toml").rename(trial.dist / "config.toml")
    shutil.rmtree(trial.user / ".cargo")
    what = "--path ." if source == "a folder" else f"{name}@1.0.0"
    trial.run("sh", "-c", f"{CARGO} install -q --debug --config {settings} {what}")
    assert ("app" if source == "a folder" else name) in (
        trial.user / ".cargo/.crates.toml"
    ).read_text()


def test_a_program_and_a_plugin_get_their_own_arguments(trial):
    cargo.project(trial.project, {})
    say = 'print!("{}", std::env::args().skip(1).collect::<Vec<_>>().join(" "))'
    write(trial.project / "src/main.rs", f"fn main() {{ {say} }}")
    write(trial.project / ".cargo/config.toml", '[alias]\ntask = "run -q --"')
    write(trial.dist / "cargo-say", '#!/bin/sh\nshift; printf %s "$*"')
    env, words = {"PATH": f"{trial.env['PATH']}:{trial.dist}"}, "x --offline --frozen --config a"
    for command in ("run -q", "--offline r -q --bin app", "task", "say"):
        assert trial.run("cargo", *command.split(), *words.split(), env=env).stdout == words


@pytest.mark.parametrize("own", [None, "[env]\nOWN = 'a'\n", "[build]\nrustflags = []\n"])
def test_cargo_reads_the_settings_that_a_script_writes_to_its_home(trial, own):
    (settings := trial.user / ".cargo/config.toml").unlink()
    if own:
        write(settings, own)
    cargo.project(project := trial.user / "project", {})
    write(project / "src/main.rs", 'fn main() { print!(env!("WRITTEN")) }')
    script = """printf '[env.WRITTEN]\nvalue = "yes"' >> ${CARGO_HOME:-~/.cargo}/config.toml"""
    script += "; cargo run -q"
    assert trial.run("sh", "-ec", script, cwd=project).stdout == "yes"
    assert own or "WRITTEN" in settings.read_text()


def test_versions_that_differ_only_in_build_metadata_are_both_served(site, trial, name):
    old = site.index.add(name, "1.1.0+lib.7", line={"yanked": True})
    files = [old, site.index.add(name, "1.1.0", line={"yanked": True})]
    files.append(site.index.add(name, "1.1.0+lib.8"))
    cargo.project(trial.project, {name: "1"}, [name])
    assert trial.run("cargo", "run").stdout == f"got {name} 1.1.0+lib.8\n"
    for file in files:
        assert site.download(name, file.stem.removeprefix(f"{name}-")).body == file.read_bytes()
    site.agent.revoke(f"sha256:{cargo.digest(old)}")
    assert site.download(name, "1.1.0+lib.7").status == 403
    trial.run("cargo", "run", "--locked")
    site.cluster.revoke(f"pkg:cargo/{name}@1.1.0", reason=REASON)
    assert REASON in trial.run("cargo", "run", code=3).stderr


def test_a_cargo_by_its_path_never_builds_without_the_users_settings(trial):
    settings = trial.user / ".cargo/config.toml"
    write(settings, 'build.rustflags = ["--cfg", "hardened"]\n' + settings.read_text())
    cargo.project(trial.project, {})
    write(trial.project / "src/main.rs", 'fn main() { print!("{}", cfg!(hardened)); }')

    def run(program, code):
        script, env = f"cd {trial.project} && {program} run", {"PWD": str(trial.user)}
        return trial.run("sh", "-c", script, cwd=trial.user, env=env, code=code)

    assert run(CARGO, 0).stdout == "true"
    assert run("cargo", 0).stdout == "true"
    trial.env["KEEL_NO_GATE"] = "1"
    assert run(CARGO, 0).stdout == run("cargo", 0).stdout == "true"


def test_what_a_build_script_generates_in_its_crate_stays(site, trial, name):
    script = 'fn main() { std::fs::write("src/made.rs", "pub const NAME: u8 = 1;").unwrap(); }'
    site.index.add(name, files={"build.rs": script, "src/lib.rs": "mod made; pub use made::NAME;"})
    site.index.add(plain := f"{name}plain")
    cargo.project(trial.project, {name: "1", plain: "1"}, [name])
    trial.run("cargo", "build")
    trial.run("cargo", "check")


def test_a_stopped_vendored_crate_refuses_only_the_build_that_takes_it(site, trial, name):
    optional = {name: {"version": "=1.0.0", "optional": True}}
    for file in (site.index.add(name), site.index.add(top := f"{name}top", needs=optional)):
        cargo.vendor(trial.project / "vendor", file)
    write(trial.project / ".cargo/config.toml", cargo.replacing("vendored", directory="vendor"))
    cargo.project(trial.project, {top: "1"})
    trial.run("cargo", "check")
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    trial.run("cargo", "check")
    # The lockfile still has every requirement, and yet Cargo resolves again.
    cargo.project(trial.project, {top: {"version": "1", "features": [name]}})
    result = trial.run("cargo", "check", code=3)
    assert REASON in result.stderr and not [*trial.project.glob(f"target/*/deps/lib{name}-*")]


@pytest.mark.parametrize("program", ["cargo", CARGO], ids=["shim", "path"])
def test_a_package_takes_no_stopped_crate_in_place_of_a_path(site, trial, name, program):
    witness, vendor = trial.dist / "ran", trial.dist / "vendor"
    script = f'fn main() {{ std::fs::write("{witness}", "").unwrap(); }}'
    for file in (site.index.add(name, files={"build.rs": script}), site.index.add(f"{name}x")):
        cargo.vendor(vendor, file)
    write(trial.project / ".cargo/config.toml", cargo.replacing("own", directory=str(vendor)))
    (trial.user / ".cargo/config.toml").unlink()
    for path, text in cargo.sources(name).items():
        write(trial.project / "fixed" / path, text)
    cargo.project(trial.project, {name: {"version": "1", "path": "fixed"}, f"{name}x": "1"})
    trial.run("cargo", "check")
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    trial.run("sh", "-c", f"{program} check && {program} package --no-verify")
    trial.run("sh", "-c", f"{program} package --list && {program} package -l")
    trial.run("sh", "-c", f"{program} publish --help")
    result = trial.run("sh", "-c", f"{program} package", code=None)
    assert result.returncode and REASON in result.stderr and not witness.exists()


def test_cargos_git_folder_may_be_cleaned(trial):
    for path, text in cargo.sources("fromgit").items():
        write(trial.dist / path, text)
    commit = "git init -q && git add . && git -c user.name=a -c user.email=a@b commit -qm a"
    trial.plain("sh", "-c", commit, cwd=trial.dist)
    cargo.project(trial.project, {"fromgit": {"git": trial.dist.as_uri()}})
    trial.plain("cargo", "fetch")
    trial.run("cargo", "fetch")
    shutil.rmtree(trial.user / ".cargo/git")
    trial.run("cargo", "fetch")


@pytest.mark.parametrize("library", ["", "other"])
def test_a_vendored_crate_is_refused_with_nothing_to_compile(site, trial, name, library):
    project = trial.project / "with a space"
    cargo.vendor(project / "vendor", site.index.add(name))
    (manifest,) = project.glob("vendor/*/Cargo.toml")
    write(manifest, manifest.read_text() + f'\n[lib]\nname = "{library or name}"\n')
    write(project / ".cargo/config.toml", cargo.replacing("vendored", directory="vendor"))
    cargo.project(project, {name: "1"}, [library or name])
    assert trial.run("cargo", "run", cwd=project).stdout
    site.cluster.revoke(f"pkg:cargo/{name}@1.0.0", reason=REASON)
    result = trial.run("cargo", "run", cwd=project, code=3)
    assert REASON in result.stderr and not result.stdout
