"""Members, commands, optional packages and settings for which installers have their own rules."""

import json
import shutil

import pytest

from tests.support.js_projects import edited, faults, lock, running_site

NO_SCRIPTS = "--ignore-scripts"
both_pnpms = pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        yield trial


def depend_on(app, *names, kind="dependencies"):
    with edited(app.project / "package.json") as manifest:
        manifest.setdefault(kind, {}).update(dict.fromkeys(names, "1"))
    lock(app)


@pytest.mark.parametrize("installer", ["npm"])
@pytest.mark.parametrize(
    ("folder", "patterns"),
    [
        ("linked", []),
        ("packages/plugins/member-old", ["packages/plugins/*", "!packages/*-old"]),
        ("packages/.hidden", ["packages/.*"]),
    ],
)
def test_no_member_of_npms_is_dropped(app, folder, patterns):
    (member := app.project / folder).mkdir(parents=True)
    (member / "package.json").write_text(json.dumps({"name": "member", "version": "1.0.0"}))
    if not patterns:
        (app.project / "packages/member").symlink_to(f"../{folder}")
    with edited(app.project / "package.json") as manifest:
        manifest["workspaces"] += patterns
    lock(app)
    app.keel("install", NO_SCRIPTS)
    assert (app.project / "node_modules/member").resolve() == member


@both_pnpms
@pytest.mark.parametrize("name", ["plain", "denied"])
def test_what_a_tool_has_generated_beside_a_package_stays(app, name):
    app.keel("install")
    store = app.project / "node_modules/.pnpm"
    around = store / f"{name}@1.0.0/node_modules"
    generated = [around / ".generated/index.js", store / "node_modules/.cache/entry"]
    for path in generated:
        path.parent.mkdir()
        path.write_text("generated")
    assert "pkg:npm/plain@1.0.0" not in app.keel("install", "--json").json["added"]
    published = (code := around / name / "index.js").read_text()
    code.write_text("edited")
    (around / "stray").mkdir()
    app.keel("install")
    assert code.read_text() == published and not (around / "stray").exists()
    shutil.rmtree(app.home / "trees")  # as a restart voids the receipts
    app.keel("install")
    assert all(path.exists() for path in generated)


@both_pnpms
@pytest.mark.parametrize("unfit", ["future", "windows"])
def test_what_an_optional_package_must_have_is_installed_as_by_pnpm(site, app, unfit):
    site.upstream.add_npm(app.name, dependencies={unfit: "1"})
    depend_on(app, app.name, kind="optionalDependencies")
    link = app.project / f"node_modules/.pnpm/{app.name}@1.0.0/node_modules/{unfit}"
    app.keel("install", NO_SCRIPTS)
    is_installed = link.exists()
    shutil.rmtree(app.project / "node_modules")
    app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    assert is_installed == link.exists()


@both_pnpms
def test_a_command_of_several_packages_is_the_one_that_pnpm_links(site, app):
    rivals = {"one": ["aa", "zz"], "two": ["Zed", "bb"], "three": ["c-d", "c_d", "cd", "@s/e"]}
    rivals |= {"ff": ["ee", "ff", "gg"], "npx": ["hh", "npm", "yy"]}
    for command, names in rivals.items():
        for name in names:
            site.upstream.add_npm(name, bin=command)["bin"] = {command: "cli.js"}
        site.upstream.add_npm(f"with-{command}", dependencies=dict.fromkeys(names, "1"))
    depend_on(app, *(name for it in rivals.values() for name in it), "with-one", "with-three")
    assert faults(app, NO_SCRIPTS) == []


@both_pnpms
def test_a_version_with_scripts_is_not_hoisted_in_place_of_another(site, app):
    site.upstream.add_npm(app.name, "1.0.0")
    site.upstream.add_npm(app.name, "2.0.0", fields={"scripts": {"postinstall": "true"}})
    for number in "12":
        site.upstream.add_npm(f"{app.name}-{number}", dependencies={app.name: number})
    depend_on(app, f"{app.name}-1", f"{app.name}-2")
    for _ in range(2):
        app.keel("install", env={"pnpm_config_strict_dep_builds": "false"})
        hoisted = app.project / "node_modules/.pnpm/node_modules" / app.name
        assert f"{app.name}@1.0.0" in hoisted.resolve().parts
    assert (app.project / "ran").read_text().split().count("allowed") == 2


@both_pnpms
def test_shameful_hoisting_that_is_off_meets_a_public_pattern(app):
    with open(app.project / "pnpm-workspace.yaml", "a") as file:
        file.write("shamefullyHoist: false\npublicHoistPattern: [plain]\n")
    app.keel("install", NO_SCRIPTS)
    is_hoisted = (app.project / "node_modules/plain").exists()
    shutil.rmtree(app.project / "node_modules")
    app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    assert is_hoisted == (app.project / "node_modules/plain").exists()


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10"])
def test_a_switch_that_is_zero_means_what_the_installer_takes_it_for(app, installer):
    app.env |= {f"{it}_config_ignore_scripts": "0" for it in ("npm", "pnpm")}
    app.keel("install")
    has_run = (mark := app.project / "ran").exists()
    mark.unlink(missing_ok=True)
    shutil.rmtree(app.project / "node_modules")
    app.plain(*(("npm", "ci") if installer == "npm" else ("pnpm", "install", "--frozen-lockfile")))
    assert has_run == mark.exists()
