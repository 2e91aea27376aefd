"""`keel check` clears a locked tarball only by its bytes, and tells upstream no private name."""

import hashlib
import json
import shutil
from base64 import b64encode
from itertools import count

import pytest

from tests.ecosystems.test_search import SITE, write
from tests.intake.test_check_files import berry, pnpm_lock
from tests.support.cluster import clean_environment, run
from tests.support.packages import npm_tarball
from tests.support.tools import js_path

TEAM = "https://npm.team.test"
_numbers = count()


@pytest.fixture
def name():
    return f"origin{next(_numbers)}x"


def checked(site, tmp_path, path, code, *words, **env):
    env = {"HOME": str(tmp_path / "home"), "XDG_CONFIG_HOME": str(tmp_path / "home/.config")} | env
    return site.keel("check", path, "--json", *words, code=code, env=env).json


def install(tmp_path, registry, needs, installer="npm", settings="", **manifest):
    """Without keel."""
    files = {"package.json": json.dumps({"name": "app", "devDependencies": needs} | manifest)}
    files["pnpm-workspace.yaml"] = f"storeDir: {tmp_path}/store\n{settings}"
    home = write(tmp_path / "home", {".npmrc": f"registry={registry.url}/npm/\naudit=false\n"})
    env = {k: v for k, v in clean_environment().items() if not k.lower().startswith(("npm", "xdg"))}
    env |= {"HOME": str(home), "PATH": js_path(tmp_path / "js", installer), "CI": ""}
    env |= {f"{it}_config_update_notifier": "false" for it in ("npm", "pnpm")}
    run([installer, "install"], cwd=write(tmp_path / "app", files), env=env)
    return tmp_path / "app"


def npm_lock(folder, *entries):
    packages = {f"node_modules/a{at}": it for at, it in enumerate(entries)}
    text = json.dumps({"lockfileVersion": 3, "packages": packages})
    return write(folder, {"package-lock.json": text})


@pytest.mark.option("check --allow-unknown-files")
def test_a_tarball_from_another_registry_is_judged_by_its_bytes_or_named(
    site, team, tmp_path, name
):
    team.add_npm(name, data=(data := npm_tarball(tmp_path, name).read_bytes()))
    project = install(tmp_path, team, {name: "1.0.0"})
    assert not any(
        "by name" in it["cause"] for it in checked(site, tmp_path, project, 0)["skipped"]
    )
    site.cluster.revoke(f"sha256:{hashlib.sha256(data).hexdigest()}")
    for path in (project / "package-lock.json", project / "node_modules"):
        checked(site, tmp_path, path, 3)
    shutil.rmtree(tmp_path / "home/.npm")
    for path in (project / "node_modules", project / "package-lock.json"):
        (unread,) = checked(site, tmp_path, path, 1)["unread"]
    (skipped,) = checked(site, tmp_path, path, 0, "--allow-unknown-files")["skipped"]
    assert skipped == unread
    assert name in skipped["cause"] and "by name alone" in skipped["cause"]
    assert not any(name in path for path in site.upstream.hits)


def test_revoked_bytes_from_a_default_registry_that_is_no_upstream_do_not_pass(
    site, team, tmp_path, name
):
    team.add_npm(name, data=(data := npm_tarball(tmp_path, name).read_bytes()))
    lockfile = install(tmp_path, team, {name: "1.0.0"}, "pnpm") / "pnpm-lock.yaml"
    site.cluster.revoke(f"sha256:{hashlib.sha256(data).hexdigest()}")
    (unread,) = checked(site, tmp_path, lockfile, 1)["unread"]
    assert f"pkg:npm/{name}@1.0.0" in unread["cause"]
    assert checked(site, tmp_path, lockfile, 0, "--allow-unknown-files")["skipped"] == [unread]


@pytest.mark.parametrize("version", ["1.0.1", "1.0.9"])
@pytest.mark.parametrize("form", ["alone", "beside the real one", "one of two hashes"])
def test_an_edited_version_is_judged_by_the_hash_that_it_keeps(site, tmp_path, name, version, form):
    bad, sound = (site.upstream.add_npm(name, it)["dist"]["integrity"] for it in ("1.0.0", "1.0.1"))
    hashes = {"alone": [bad], "beside the real one": [bad, sound]}.get(form, [f"{bad} {sound}"])
    entries = ({"name": name, "version": version, "integrity": it} for it in hashes)
    project = npm_lock(tmp_path / "app", *entries)
    assert checked(site, tmp_path, project, 0)["skipped"] == []
    site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
    (refusal,) = checked(site, tmp_path, project, 3)["refusals"]
    assert refusal["package"] == f"pkg:npm/{name}@1.0.0"


@pytest.mark.parametrize("source", ["published", "sha1"])
def test_a_hash_that_only_the_manifest_has_is_compared_too(site, tmp_path, name, source):
    path, kind = npm_tarball(tmp_path, name), "sha1" if source == "sha1" else "sha512"
    if source == "published":
        site.cluster.publish(path)
    else:
        site.upstream.add_npm(name, data=path.read_bytes())
    for data, code in ((path.read_bytes(), 0), (b"other bytes", 1)):
        integrity = f"{kind}-{b64encode(hashlib.new(kind, data).digest()).decode()}"
        entry = {"name": name, "version": "1.0.0", "integrity": integrity}
        assert checked(site, tmp_path, npm_lock(tmp_path / "app", entry), code)["skipped"] == []


LAYOUTS = {
    "tool": "",
    "loaded": "nodeLinker:\n  type: loaded\n",
    "pnp": "nodeLinker: pnp\nsymlink: false\nvirtualStoreDir: ../elsewhere\n",
    "global": "virtualStoreType: global\n",
    "renamed": "nodeLinker: hoisted\nmodulesDir: libs\n",
    "files": "storeIndexFormat: files\n",
    "format 13": "lockfile:\n  format: v13\n  integrityTarget: tar\n",
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_layout_of_pnpm_is_read(site, tmp_path, name, layout):
    site.upstream.add_npm(name)
    site.upstream.add_npm(top := f"{name}-top", dependencies={name: "^1.0.0"})
    meta = {"dependenciesMeta": {top: {"tool": True}}} if layout == "tool" else {}
    project = install(tmp_path, site.upstream, {top: "^1.0.0"}, "pnpm", LAYOUTS[layout], **meta)
    modules = project / ("libs" if layout == "renamed" else "node_modules")
    places = project, modules, project / "pnpm-lock.yaml", tmp_path / "store"
    for place in places:
        checked(site, tmp_path, place, 0)
    site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
    for place in places[:-1]:
        checked(site, tmp_path, place, 3)
    shutil.rmtree(project)  # to which the store has a link
    checked(site, tmp_path, places[-1], 3)


@pytest.mark.parametrize(
    ("lock", "files", "env"),
    [
        ("pnpm", {"home/.npmrc": f"registry={TEAM}"}, {}),
        ("pnpm", {"home/.npmrc": "registry=${NOT_SET}"}, {}),
        ("pnpm", {"home/.config/pnpm/config.yaml": f"registry: {TEAM}"}, {}),
        ("pnpm", {"app/pnpm-workspace.yaml": f"registries:\n  {TEAM}: {{scopes: ['@']}}"}, {}),
        (
            "pnpm",
            {
                "app/pnpm-workspace.yaml": "include: {./a.yml: '*'}",
                "app/a.yml": f"registry: {TEAM}",
            },
            {},
        ),
        ("pnpm", {}, {"PNPM_CONFIG_REGISTRY": TEAM}),
        ("pnpm", {}, {"npm_config_registry": TEAM}),
        ("prefix", {}, {}),
        ("yarn", {"home/.yarnrc.yml": f"npmRegistryServer: {TEAM}"}, {}),
        ("yarn", {}, {"YARN_NPM_REGISTRY_SERVER": TEAM}),
        ("bun", {"home/.bunfig.toml": f'[install]\nregistry = {{url = "{TEAM}"}}'}, {}),
        ("pip", {"home/.config/pip/pip.conf": f"[global]\nindex-url = {TEAM}"}, {}),
        ("pip", {"app/pyproject.toml": f'[[tool.uv.index]]\nname = "a"\nurl = "{TEAM}"'}, {}),
        ("pip", {}, {"UV_DEFAULT_INDEX": TEAM}),
    ],
)
def test_no_name_goes_upstream_that_any_setting_takes_from_elsewhere(
    site, tmp_path, name, lock, files, env
):
    integrity = f"sha512-{'A' * 86}=="
    bun = {"lockfileVersion": 1, "packages": {name: [f"{name}@1.0.1", "", {}, integrity]}}
    locks = {
        "pnpm": {"app/pnpm-lock.yaml": pnpm_lock(name, integrity)},
        "prefix": {"app/pnpm-lock.yaml": pnpm_lock(name, integrity).replace("@", "@gh:")},
        "yarn": {"app/yarn.lock": berry(name)},
        "bun": {"app/bun.lock": json.dumps(bun)},
        "pip": {f"app/{SITE}/{name}-1.0.dist-info/METADATA": ""},
    }
    project = write(tmp_path, locks[lock] | files) / "app"
    checked(site, tmp_path, project, 0, "--allow-unknown-files", **env)
    assert not any(name in path for path in site.upstream.hits)


def test_a_lockfile_is_judged_though_the_machine_names_a_placeholder(site, tmp_path, name):
    site.upstream.add_npm(name)
    lockfile = install(tmp_path, site.upstream, {name: "1.0.0"}, "pnpm") / "pnpm-lock.yaml"
    write(tmp_path / "home", {".npmrc": "registry=http://127.0.0.1:9/npm/"})
    checked(site, tmp_path, lockfile, 1)
    checked(site, tmp_path, lockfile, 0, KEEL_PLACEHOLDERS="http://127.0.0.1:9")


def test_an_installed_wheel_from_upstream_is_still_tied_to_its_digest(site, tmp_path, name):
    file = site.upstream.add_python(name)
    site.cluster.revoke(f"sha256:{file['hashes']['sha256']}")
    files = {f"{SITE}/{name}-1.0.dist-info/METADATA": ""}
    files["pyproject.toml"] = '[project.urls]\nsource = "https://git.team.test/app"\n'
    checked(site, tmp_path, write(tmp_path / "app", files), 3)


@pytest.mark.parametrize("place", ["requirements/py311/dev.txt", "requirements/a/b/dev.txt"])
def test_the_index_of_a_nested_list_counts_for_the_environment(site, tmp_path, name, place):
    record = f".venv/lib/python3.11/site-packages/{name}-1.0.dist-info"
    files = {place: f"--index-url {TEAM}/simple\n{name}==1.0\n", ".venv/pyvenv.cfg": ""}
    files |= {f"{record}/METADATA": f"Name: {name}\nVersion: 1.0\n", f"{record}/RECORD": ""}
    project = write(tmp_path / "app", files)
    report = checked(site, tmp_path, project / ".venv", 0, "--allow-unknown-files")
    assert not any(name in path for path in site.upstream.hits)
    assert name in json.dumps(report)
