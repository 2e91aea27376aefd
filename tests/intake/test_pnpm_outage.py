"""pnpm 12 installs admitted files without the listings of the packages that it leaves out."""

import json
import shutil
from datetime import UTC, datetime

from tests.support.cluster import run
from tests.support.tools import js_path


def test_another_platforms_package_needs_no_intake_and_the_policy_still_holds(make_site):
    site, now = make_site(refresh=3600), datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
    upstream, folder = site.upstream, site.folder()
    upstream.add_npm("tool-darwin")["os"] = ["darwin"]
    upstream.add_npm("tool", uploaded=now)["optionalDependencies"] = {"tool-darwin": "1.0.0"}
    (folder / "package.json").write_text(json.dumps({"dependencies": {"tool": "1.0.0"}}))
    (folder / ".npmrc").write_text(f"registry={upstream.url}/npm/\n")
    policy, settings = "minimumReleaseAge: 1440\n", folder / "pnpm-workspace.yaml"
    settings.write_text(f"{policy}minimumReleaseAgeExclude: [tool]\n")
    env = {"PATH": js_path(site.cluster.base / "js", "pnpm"), "HOME": str(site.folder())}
    env |= {"pnpm_config_fetch_retries": "0", "pnpm_config_update_notifier": "false"}
    run([shutil.which("pnpm", path=env["PATH"]), "install", "--lockfile-only"], cwd=folder, env=env)
    assert site.agent.get("/npm/tool").status == 200
    site.fetch("pkg:npm/tool@1.0.0")
    site.cluster.kill(*site.cluster.names("intake"))

    def install(**options):
        shutil.rmtree(folder / "node_modules", ignore_errors=True)
        command = "run", "--", "pnpm", "install", "--frozen-lockfile"
        return site.keel(*command, cwd=folder, env=env, **options).output

    install()
    assert (folder / "node_modules/tool/package.json").exists()
    settings.write_text(policy)
    assert "tool@1.0.0 was published" in install(code=1)
