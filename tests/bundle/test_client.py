"""The archive of `make client`: in an empty root, with real installers, and from mirrors."""

import os
import shutil
import sys
import tarfile
from hashlib import sha256
from importlib.metadata import packages_distributions
from pathlib import Path

import pytest

from tests.support.cluster import run, running_cluster
from tests.support.installing import installed, lock
from tests.support.js_projects import edited, write_files
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import file_server
from tests.support.tools import CURL, VENV, js_path

pytestmark = pytest.mark.xdist_group("bundle")
CHECKOUT = Path(__file__).parents[2]
PYTHON = "/opt/keel/lib/keel-python"
# It has no C library, shell, accounts or devices but /dev/null. Only /tmp and /work can be written.
IN_EMPTY_ROOT = """
set -e; root=$0
mount --bind "$root" "$root"
for each in tmp work; do mount --bind "$root/$each" "$root/$each"; done
mount --bind /dev/null "$root/dev/null"; mount -t proc proc "$root/proc"
mount -o remount,bind,ro "$root"
env -i KEEL_CONFIG=/client.toml "$(command -v unshare)" --map-user=54321 --map-group=54321 \
    --root="$root" --wd=/work /opt/keel/keel "$@"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(base := tmp_path_factory.mktemp("keel"), tls=True) as cluster:
        for name in ("good", "bad"):
            wheel(base, name), npm_tarball(base, name, "1.0.0")
        cluster.publish(*base.glob("*.whl"), *base.glob("*.tgz"))
        cluster.revoke("pkg:pypi/bad@1.0", "pkg:npm/bad@1.0.0", reason="steals keys")
        yield cluster


@pytest.fixture(scope="module")
def root(archive, cluster, tmp_path_factory):
    root = tmp_path_factory.mktemp("root") / "a: b"
    for name in ("opt", "tmp", "work", "dev", "proc"):
        (root / name).mkdir(parents=True)
    (root / "dev/null").touch()
    shutil.copy(cluster.client_file, root)
    run(["tar", "-xzf", archive], cwd=root / "opt")
    return root


def contained(root, *words, code=0):
    return run(["unshare", "-Urmpf", "sh", "-c", IN_EMPTY_ROOT, root, *words], code=code)


@pytest.fixture
def shell(root, cluster, tmp_path):
    """Runs a script on this machine, where `keel` is a link to the client."""
    env = cluster.environment(tmp_path / "state", cluster.client_file) | {"HOME": str(tmp_path)}
    env["PATH"] = js_path(tmp_path / "bin")
    (tmp_path / "bin/keel").symlink_to(root / "opt/keel/keel")
    (tmp_path / "bin/uv").symlink_to(VENV / "bin/uv")

    def shell(script, code=0, **more):
        return run(["bash", "-ec", script], env=env | more, cwd=tmp_path, code=code)

    yield shell
    shell("keel agent --stop")


def test_it_is_small_and_has_no_server(archive, shell):
    assert archive.stat().st_size <= 30_000_000
    with tarfile.open(archive) as tar:
        parts = {it.partition("/keelmirror/")[2] for it in tar.getnames()}
    servers = {"authority", "mirror", "signer", "intake", "consensus", "gateway", "node/server.py"}
    assert "client" in parts and not parts & servers
    assert "install the full package" in shell("keel up", code=2).stderr
    listed = [it.split()[0] for it in shell("keel --help").stdout.split("\n") if it[:2] == "  "]
    assert "revoke" in listed and "up" not in listed
    shell("; ".join(f"keel {it} --help" for it in listed))


def test_it_has_the_licences_of_what_it_bundles(root):
    def text(part):
        files = root.glob(f"opt/keel/licences/{part}/**/*")
        return b"".join(it.read_bytes() for it in files if it.is_file())

    assert b"Python Software Foundation" in text("python")
    assert b"GNU LESSER GENERAL PUBLIC LICENSE" in text("libc")
    owners = packages_distributions()
    bundled = {it.name.partition(".")[0] for it in (root / "opt/keel/lib/modules").iterdir()}
    packages = bundled & owners.keys() - {"keelmirror"}
    assert "aiohttp" in packages
    assert [it for it in packages if not any(text(f"{name}-*") for name in owners[it])] == []


def test_each_of_its_modules_finds_what_it_imports(root):
    code = """if True:
        import importlib, pkgutil, keelmirror.native, rich.progress
        assert keelmirror.native.BUILT
        for it in pkgutil.walk_packages(keelmirror.__path__, "keelmirror."):
            if not it.name.endswith(("._trigger", "._restart", "._shell")):
                importlib.import_module(it.name)
        with rich.progress.Progress(console=rich.console.Console(force_terminal=True)) as bar:
            bar.add_task("shown")"""
    assert "shown" in run([f"{root}{PYTHON}", "-c", code]).stdout


@pytest.mark.mounts
def test_in_an_empty_root_it_fetches_installs_and_checks(root, cluster):
    contained(root, "fetch", "pkg:pypi/good@1.0", "--to", "out")
    assert any(root.glob("work/out/good-1.0-*.whl"))
    assert (root / "tmp/keel-54321").stat().st_mode & 0o777 == 0o700
    assert "steals keys" in contained(root, "fetch", "pkg:pypi/bad@1.0", "--to=out", code=3).stderr
    lock(root / "work", cluster.base / "good-1.0.0.tgz")
    contained(root, "install")
    contained(root, "check", ".")
    lock(root / "work", cluster.base / "bad-1.0.0.tgz")
    assert "steals keys" in contained(root, "install", code=3).stderr
    assert "steals keys" in contained(root, "check", ".", code=3).output
    assert installed(root / "work") == {"good": "1.0.0"}


@pytest.mark.mounts
def test_in_an_empty_root_a_command_has_the_agent_and_the_gate(root, cluster):
    get = "import sys, urllib.request as it; print(len(it.urlopen(sys.argv[1]).read()))"
    words, url = ("run", "--", PYTHON, "-c"), "https://registry.npmjs.org/{0}/-/{0}-1.0.0.tgz"
    size = (cluster.base / "good-1.0.0.tgz").stat().st_size
    assert contained(root, *words, get, url.format("good")).stdout == f"{size}\n"
    assert "steals keys" in contained(root, *words, get, url.format("bad"), code=1).stderr
    name = Path(shutil.copy(next(cluster.base.glob("bad-*.whl")), root / "tmp")).name
    assert "steals keys" in contained(root, *words, f"open('/tmp/{name}')", code=3).stderr
    assert "export KEEL_PROXY=" in contained(root, "setup", "--env").stdout


@pytest.mark.parametrize("start", ["keel run --", "keel setup --yes --file rc; . ./rc;"])
def test_real_installers_work_below_it(shell, tmp_path, start):
    pip = f"{sys.executable} -m pip install --target pip"
    uv = f"uv pip install --python {sys.executable} --target uv"
    (tmp_path / "package.json").write_text("{}")
    for command, folder in ((pip, "pip"), (uv, "uv"), ("npm install", "node_modules")):
        shell(f"{start} {command} good")
        assert "steals keys" in shell(f"{start} {command} bad", code=None).stderr
        assert any(tmp_path.glob(f"{folder}/good*")) and not any(tmp_path.glob(f"{folder}/bad*"))


def test_it_ignores_the_machines_libraries_and_passes_their_variables_on(shell, tmp_path):
    (tmp_path / "libcrypto.so.3").write_text("of another machine")
    (tmp_path / "msgspec.py").write_text("raise SystemExit('the wrong one')")
    given = dict.fromkeys(("LD_LIBRARY_PATH", "PYTHONHOME"), str(tmp_path))
    lines = shell("keel run -- env -0", PYTHONPATH=str(tmp_path), **given).stdout.split("\0")
    seen = dict(it.split("=", 1) for it in lines if it.startswith(("LD_", "\1", "PYTHONHOME")))
    assert seen == {k: v for k, v in os.environ.items() if k.startswith("LD_")} | given


@pytest.mark.mounts
def test_it_finds_the_certificates_of_another_distribution(root, cluster):
    lines = (own := (root / "client.toml").read_text()).split("\n")
    try:
        (root / "client.toml").write_text("\n".join(it for it in lines if it[:5] != "ca = "))
        (folder := root / "etc/pki/tls/certs").mkdir(parents=True)
        (folder / "ca-bundle.crt").write_text(cluster.client_config.ca)
        contained(root, "fetch", "pkg:npm/good@1.0.0", "--to=/tmp/out")
    finally:
        (root / "client.toml").write_text(own)


def test_mirrors_hand_it_out_until_it_is_revoked(archive, cluster, tmp_path):
    digest = sha256(archive.read_bytes()).hexdigest()
    env = {"PATH": f"{CURL.parent}:{os.environ['PATH']}", "KEEL_CONFIG": str(cluster.client_file)}

    def get(folder, code=0, **more):
        command = CHECKOUT / "ops/get-keel.sh", digest, tmp_path / folder
        return run(command, env=env | more, code=code).stderr

    cluster.publish("--as", "pkg:generic/keel@1.0", archive)
    get("first")
    assert run([tmp_path / "first/keel/keel", "--version"]).stdout.startswith("keel ")
    (tmp_path / "blobs/sha256").mkdir(parents=True)
    shutil.copy(cluster.base / "bad-1.0.0.tgz", tmp_path / "blobs/sha256" / digest)
    with file_server(tmp_path) as liar:
        assert "sent other bytes" in get("second", 1, KEEL_MIRRORS=liar)
    cluster.revoke("pkg:generic/keel@1.0", "--wait")
    assert "no mirror gave it" in get("second", 1)
    assert not (tmp_path / "second").exists()


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_it_runs_install_scripts(shell, tmp_path, installer):
    manifest = {"dependencies": {"good": "1"}, "scripts": {"postinstall": "touch built"}}
    write_files(tmp_path / "app", {"package.json": manifest})
    path = js_path(tmp_path / "bin", installer)
    only = "--package-lock-only" if installer == "npm" else "--lockfile-only"
    env = {"PATH": path, "pnpm_config_minimum_release_age": "0"}
    shell(f"cd app; keel run -- {installer} install {only} --ignore-scripts", **env)
    said = shell("cd app; keel install", **env)
    assert (tmp_path / "app/built").exists() and "so running `" not in said.stderr


@pytest.mark.mounts
def test_on_musl_it_lays_npms_builds_for_musl(root, cluster, tmp_path):
    cluster.publish(*(npm_tarball(tmp_path, it, "1.0.0") for it in ("glibc", "musl")))
    project = lock(root / "work/native", *tmp_path.glob("*.tgz"))
    with edited(project / "package-lock.json") as locked, edited(project / "package.json") as own:
        for manifest in (own, locked["packages"][""]):
            manifest["optionalDependencies"] = manifest.pop("dependencies")
        for name in ("glibc", "musl"):
            locked["packages"][f"node_modules/{name}"] |= {"optional": True, "libc": [name]}
    for signs, libc in (
        ({"lib/ld-musl-x86_64.so.1": ""}, "musl"),
        ({"usr/bin/ldd": "# This file is part of the GNU C Library."}, "glibc"),
        ({"usr/bin/ldd": "exec /lib/ld-musl-x86_64.so.1 --list"}, "musl"),
    ):
        write_files(root, signs)
        contained(root, "install", "--no-agent", "native")
        assert [*installed(project)] == [libc]


OLDER_GLIBC = """#include <stdio.h>
size_t confstr(int name, char *to, size_t size) { return 1 + snprintf(to, size, "glibc 2.28"); }
"""


def test_it_takes_the_wheels_for_the_c_library_of_the_environments_python(shell, cluster, tmp_path):
    for minor in (28, 34):
        tag = f"py3-none-manylinux_2_{minor}_{os.uname().machine}"
        cluster.publish(wheel(tmp_path, "native", files={"minor": str(minor)}, tag=tag))
    write_files(tmp_path, {"older.c": OLDER_GLIBC, "requirements.txt": "native==1.0"})
    shell(f"cc -shared -fPIC -o older.so older.c; {sys.executable} -m venv --without-pip .venv")
    for preloaded, minor in ((f"{tmp_path}/older.so", "28"), ("", "34")):
        shell(
            "rm -rf .venv/lib/*/site-packages/*; keel install --python .venv", LD_PRELOAD=preloaded
        )
        assert next(tmp_path.glob(".venv/lib/*/site-packages/minor")).read_text() == minor
