"""Where an installer would refuse a project or lay another tree, `keel install` does as it does."""

import json
import re
import sys
from http.server import SimpleHTTPRequestHandler

import pytest

from tests.install.test_what_stays import it, site
from tests.support.js_projects import faults, lock, write_files
from tests.support.packages import npm_tarball, wheel

__all__ = ["it", "site"]
LEFT = "cold: it was left to the installer"


class Advisories(SimpleHTTPRequestHandler):
    """An OSV service that knows the packages whose names end in `malware`."""

    def do_POST(self):
        queries = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["queries"]
        found = {"vulns": [{"id": "MAL-2026-1", "modified": "2026-01-01T00:00:00Z"}]}
        results = [found if it["package"]["name"].endswith("malware") else {} for it in queries]
        self.send_response(200)
        self.send_header("Content-Length", len(body := json.dumps({"results": results}).encode()))
        self.end_headers()
        self.wfile.write(body)


@pytest.mark.parametrize("where", ["project", "user"])
@pytest.mark.parametrize(("kind", "code"), [("malware", 2), ("clean", 0)])
def test_uvs_check_for_malware_is_made(it, where, kind, code):
    it.publish(wheel(it.dist, name := it.name + kind))
    service = it.serve(it.dist, handler=Advisories)
    check = f'malware-check = true\nmalware-check-url = "{service}"\n'
    it.lock(name, more=f'[tool.uv.audit]\nignore = ["CVE-0"]\n{check * (where == "project")}')
    if where == "user":  # the project's table does not hide it
        write_files(it.user, {".config/uv/uv.toml": f"[audit]\n{check}"})
    text = (it.project / "uv.lock").read_text()  # uv asks only about PyPI's packages
    it.write("uv.lock", re.sub('registry = "[^"]*"', 'registry = "https://pypi.org/simple"', text))
    said = it.keel("install", code=code).stderr
    assert ("Malware detected" in said, len(it.installed())) == (bool(code), not code)


def test_settings_of_uv_audit_leave_the_install_to_keel(it):
    it.publish(wheel(it.dist, it.name))
    it.lock(it.name, more='[tool.uv.audit]\nignore = ["CVE-0"]\nmalware-check = false\n')
    assert "Verified" in it.keel("install").stdout


def test_a_group_that_needs_another_python_is_not_installed_for_this_one(it):
    it.publish(wheel(it.dist, it.name))
    later = f"requires-python = '>=3.{sys.version_info.minor + 20}'"
    it.lock(more=f"[dependency-groups]\ndev = ['{it.name}']\n")
    with (it.project / "pyproject.toml").open("a") as file:  # the lockfile need not state it
        file.write(f"[tool.uv.dependency-groups.dev]\n{later}\n")
    it.plain("uv", "sync", "--frozen", code=2)
    it.keel("install", code=2)


@pytest.mark.parametrize("setting", ["UV_PYTHON_PREFERENCE=only-managed", "UV_MANAGED_PYTHON=1"])
def test_an_environment_whose_python_uv_rules_out_is_not_used(it, setting):
    it.publish(wheel(it.dist, it.name))
    it.lock(it.name)
    assert "Verified" in it.keel("install", env={"UV_PYTHON_PREFERENCE": "only-system"}).stdout
    it.env.update([setting.split("=")])
    it.plain("uv", "sync", "--frozen", code=2)
    assert "No interpreter found" in it.keel("install", code=2).stderr


def test_uvs_lockfile_is_found_from_a_subfolder_but_not_from_another_project(it):
    it.publish(wheel(it.dist, it.name))
    it.lock(it.name)
    write_files(it.project, {"src/app/main.py": "", "web/package.json": {}, "web/src/a.js": ""})
    for folder in ("web", "web/src"):
        assert "no lockfile" in it.keel("install", folder, code=2).stderr
    it.keel("install", cwd=it.project / "src/app")
    assert it.installed() == [f"{it.name}-1.0"]


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        trial.project = tmp_path / "app"
        yield trial


def locked(app, manifest, more=()):
    write_files(app.project, {"package.json": {"name": "app", **manifest}, **dict(more)})
    lock(app)


@pytest.mark.parametrize("installer", ["pnpm", "pnpm11"])
def test_pnpm_can_refuse_a_dependency_of_a_dependency_from_an_address(site, app):
    app.publish(tarball := npm_tarball(app.dist, f"{app.name}-inner"))
    address = f"{app.serve(app.dist)}/{tarball.name}"
    site.upstream.add_npm(app.name, dependencies={f"{app.name}-inner": address})
    allowing = {"pnpm-workspace.yaml": "blockExoticSubdeps: false\nminimumReleaseAge: 0\n"}
    del app.env["pnpm_config_trust_lockfile"]
    locked(app, {"dependencies": {app.name: "1"}}, allowing)
    write_files(app.project, {"pnpm-workspace.yaml": "minimumReleaseAge: 0\n"})
    assert "EXOTIC" in app.plain("pnpm", "install", "--frozen-lockfile", code=1).output
    assert "EXOTIC" in app.keel("install", code=1).stderr


@pytest.mark.parametrize("installer", ["pnpm", "pnpm11"])
@pytest.mark.parametrize(
    ("spec", "change"),
    [
        ("workspace:^1.0.0", {"version": "2.0.0"}),
        ("^1.0.0", {"version": "2.0.0"}),
        ("workspace:*", {"publishConfig": {"directory": "dist", "linkDirectory": False}}),
    ],
)
def test_a_lockfile_that_a_member_has_outgrown_is_refused(app, spec, change):
    member = {"name": "member", "version": "1.0.0"}
    member |= {"publishConfig": {"directory": "dist"}} if "publishConfig" in change else {}
    settings = {"packages": ["member"], "linkWorkspacePackages": True}
    files = {"pnpm-workspace.yaml": settings, "member/package.json": member}
    locked(app, {"dependencies": {"member": spec}}, files)
    write_files(app.project, {"member/package.json": member | change})
    assert "OUTDATED_LOCKFILE" in app.keel("install", code=1).stderr


@pytest.mark.parametrize("installer", ["pnpm10", "pnpm11"])
def test_a_package_loads_the_other_version_of_itself(site, app):
    site.upstream.add_npm(app.name, "1.0.0")
    code = f"console.log(require('{app.name}/package.json').version)"
    site.upstream.add_npm(app.name, "2.0.0", dependencies={app.name: "1"}, files={"a.js": code})
    locked(app, {"dependencies": {app.name: "2"}}, {"pnpm-workspace.yaml": {}})
    assert "Verified" in app.keel("install").stdout
    assert app.plain("node", f"node_modules/{app.name}/a.js").stdout == "1.0.0\n"


@pytest.mark.parametrize("installer", ["npm10", "npm"])
def test_peers_that_were_locked_before_legacy_peer_deps_was_set(app, installer):
    locked(app, {"dependencies": {"plugin": "1"}})
    write_files(app.project, {".npmrc": "legacy-peer-deps=true"})
    found = faults(app)
    assert not [it for it in found if installer == "npm" or not it.startswith(LEFT)]


@pytest.mark.parametrize("installer", ["npm10", "npm11"])
def test_a_binding_gyp_is_built_as_under_npm_ci_whatever_gypfile_says(site, app):
    site.upstream.add_npm(app.name, files={"binding.gyp": "{}"}, fields={"gypfile": False})
    locked(app, {"dependencies": {app.name: "1"}})
    shell = write_files(app.dist, {"shell": '#!/bin/sh\necho "$2" > ran\n'}) / "shell"
    shell.chmod(0o755)  # in place of node-gyp, which would download Node's headers
    found = faults(app, env={"npm_config_script_shell": str(shell)})
    # npm's next install drops `hasInstallScript` from the hidden lockfile of its own tree too.
    assert [it for it in found if "npm changed node_modules/.package-lock.json" not in it] == []
    ran = app.folder / f"compared/project/node_modules/{app.name}/ran"
    assert ran.read_text() == "node-gyp rebuild\n"


@pytest.mark.parametrize("installer", ["npm"])
def test_a_script_of_the_project_that_asks_for_npms_command_hears_ci(app):
    locked(app, {"scripts": {"prepare": "echo $npm_command > command"}})
    app.keel("install")
    assert (app.project / "command").read_text() == "ci\n"
