"""What `keel install` does not know goes to the installer, and pnpm keeps the tree as it is."""

import pytest

from tests.install.test_js_rules import app, site
from tests.support.js_projects import edited

__all__ = ["app", "site"]

NO_SCRIPTS = "--ignore-scripts"
WORKSPACE, PNPM_LOCK = "pnpm-workspace.yaml", "pnpm-lock.yaml"
USERS = "../user/.config/pnpm/config.yaml"


def append(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write(text)


def reasons(app, *options, **more):
    said = app.keel("install", NO_SCRIPTS, "--json", *options, **more).json
    return [] if said["lockfiles"] else [it["reason"] for it in said["commands"]]


@pytest.mark.parametrize(
    ("installer", "file", "line"),
    [
        ("npm", ".npmrc", "next-year=false"),
        ("npm", "../user/.npmrc", "next-year"),
        ("pnpm10", ".npmrc", "next-year=1"),
        ("pnpm10", "packages/lib/.npmrc", "next-year=1"),
        ("pnpm10", WORKSPACE, "nextYear: false"),
        ("pnpm", "../user/.config/pnpm/config.yaml", "nextYear: []"),
    ],
)
def test_an_unknown_setting_goes_to_the_installer_whatever_its_value(app, file, line):
    append(app.project / file, f"{line}\n")
    assert reasons(app) == ["keel does not know the setting next-year"]


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_so_does_one_in_the_environment(app, installer):
    app.env[f"{installer}_config_next_year"] = "1"
    assert reasons(app) == ["keel does not know the setting next-year"]


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10"])
def test_usual_settings_and_those_of_a_script_do_not(app, installer):
    lines = "save-exact=true", "@acme:registry=http://127.0.0.1:9/", "//127.0.0.1:9/:_authToken=t"
    append(app.project / ".npmrc", "\n".join([*lines, "; note", "electron_mirror=x", "fund=false"]))
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"]["variables"] = "env > variables"
    app.keel("install", NO_SCRIPTS)
    app.plain(installer.removesuffix("10"), "run", "variables")
    for line in (app.project / "variables").read_text().splitlines():
        if line.startswith(("npm_config_", "pnpm_config_")):
            app.env.update([line.split("=", 1)])
    assert reasons(app) == []


@pytest.mark.parametrize(
    ("installer", "place", "setting", "path"),
    [
        ("pnpm", WORKSPACE, "production: true", "only-dev"),
        ("pnpm", "environment", "pnpm_config_prod=true", "only-dev"),
        ("pnpm10", ".npmrc", "prod=true", "only-dev"),
        ("pnpm", USERS, "hoist: false", ".pnpm/node_modules/plain"),
        ("pnpm", USERS, "shamefullyHoist: true", ".pnpm/node_modules/plain"),
        ("pnpm", "environment", 'pnpm_config_public_hoist_pattern=["plain"]', "plain"),
    ],
)
def test_a_setting_that_pnpm_reads_otherwise_there_gives_pnpms_tree(app, place, setting, path):
    if place == "environment":
        app.env.update([setting.split("=")])
    else:
        append(app.project / place, f"{setting}\n")
    app.keel("install", NO_SCRIPTS)
    assert (app.project / "node_modules" / path).exists()


@pytest.mark.parametrize("installer", ["pnpm"])
def test_pnpm_reads_the_settings_that_it_includes(app):
    catalog, settings = "catalog: {shared: 1.0.0}\n", app.project / WORKSPACE
    append(app.project / "config/team.yaml", catalog)
    settings.write_text(
        settings.read_text().replace(catalog, "include: {./config/team.yaml: '*'}\n")
    )
    assert reasons(app) == ["keel does not know the setting include"]
    assert (app.project / "packages/lib/node_modules/shared").exists()


@pytest.mark.parametrize("installer", ["pnpm"])
@pytest.mark.parametrize("after", ["\nsettings:\n", "\n  plain@1.0.0:\n", "\n  old-user@1.0.0:\n"])
def test_an_unknown_field_of_pnpms_lockfile_goes_to_pnpm(app, after):
    start, _, rest = (lock := app.project / PNPM_LOCK).read_text().rpartition(after)
    lock.write_text(f"{start}{after}{' ' * (4 if '@' in after else 2)}nextYear: true\n{rest}")
    said = app.keel("install", NO_SCRIPTS, code=None).stderr
    assert "keel does not know the field nextYear of pnpm-lock.yaml, so running" in said


@pytest.mark.parametrize("installer", ["npm"])
@pytest.mark.parametrize("place", [None, "", "node_modules/plain"])
def test_an_unknown_field_of_npms_lockfile_goes_to_npm(app, place):
    with edited(app.project / "package-lock.json") as lock:
        (lock if place is None else lock["packages"][place])["nextYear"] = True
    assert reasons(app) == ["keel does not know the field nextYear of package-lock.json"]


@pytest.mark.parametrize(
    ("installer", "setting", "options"),
    [
        ("pnpm", "", ["--no-dev"]),
        ("pnpm", "", ["--omit", "optional"]),
        ("pnpm", "", [NO_SCRIPTS]),
        ("pnpm", "verifyDepsBeforeRun: error\n", []),
        ("pnpm11", "", ["--no-dev"]),
        ("pnpm10", "verifyDepsBeforeRun: install\n", ["--no-dev"]),
    ],
)
def test_a_script_of_pnpms_leaves_the_tree_as_it_was_installed(app, installer, setting, options):
    append(app.project / WORKSPACE, setting)
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"]["start"] = "echo started"
        if options != [NO_SCRIPTS]:  # or pnpm would run anyway, for these scripts
            append(app.project / WORKSPACE, "ignoreScripts: true\n")
    del app.env["pnpm_config_trust_lockfile"], app.env["pnpm_config_verify_deps_before_run"]
    said = app.keel("install", *options).stderr
    assert "pnpm has to note" in said if installer == "pnpm10" else not said
    assert app.keel("install", *options, "--json").json["commands"] == []
    before = sorted((app.project / "node_modules/.pnpm").iterdir())
    assert "started" in app.plain("pnpm", "start").stdout
    assert sorted((app.project / "node_modules/.pnpm").iterdir()) == before
    assert not (app.project / "ran").exists()
