"""Code that runs from outside a project's tree: pnpm's plug-ins, global tools and those of npx."""

import pytest

from tests.installers.test_js_leftovers import js, using
from tests.installers.test_lost_variables import WITHOUT_KEELS_FILES
from tests.support.paths import REASON
from tests.support.pythons import BIN

__all__ = ["js"]


def publish_tool(js, name, version="1.0.0", needs=None):
    """It loads what it needs, and prints its folder."""
    loads = "".join(f"require('{it}');" for it in needs or ())
    files = {"cli.js": f"#!/usr/bin/env node\n{loads}console.log('ran in', __dirname)\n"}
    js.publish(
        name, version, files=files, fields={"bin": {name: "cli.js"}}, dependencies=needs or {}
    )
    return name


@using("pnpm", "pnpm10")
def test_no_command_of_pnpm_loads_a_stopped_plugin(js):
    trial, plugin, mark = js.trial, f"pnpm-plugin-{js.name}", js.trial.folder / "ran"
    hook = f"require('fs').writeFileSync('{mark}', ''); module.exports = {{hooks: {{}}}}"
    js.publish(plugin, files={"pnpmfile.cjs": hook}), js.publish()
    js.publish(plugin, "1.1.0", files={"pnpmfile.cjs": "module.exports = {hooks: {}}"})
    js.manifest({js.name: "1.0.0"}, scripts={"hello": "true"})
    trial.run(*js.add, "--config", f"{plugin}@1.0.0")
    trial.run(*js.install)
    mark.unlink()
    trial.victim = f"pkg:npm/{plugin}@1.0.0"
    trial.revoke()
    for words in ("install", "update", "run hello", f"add --config {plugin}@1.1.0"):
        assert REASON in trial.run("pnpm", *words.split(), code=3).stderr and not mark.exists()
    trial.run("pnpm", "store", "path", code=None)  # for which only pnpm 10 loads it
    assert REASON in trial.keel("install", code=3).stderr and not mark.exists()
    js.clean()
    trial.run("pnpm", "config", "get", "registry", code=None)  # which has the user's own network
    js.write("pnpm-workspace.yaml", "strictPeerDependencies: false\n")
    trial.run(*js.add, "--config", f"{plugin}@1.1.0")
    trial.run(*js.install)
    assert not mark.exists()


@using("npm", "bun")
@pytest.mark.parametrize("stopped", ["the tool", "its dependency"])
def test_a_global_tool_is_judged_before_npx_or_bunx_runs_it(js, stopped):
    trial, prefix = js.trial, js.trial.folder / "global"
    trial.env |= dict.fromkeys(("npm_config_prefix", "BUN_INSTALL"), str(prefix))
    trial.env["PATH"] += f":{prefix}/bin"
    js.publish()
    tool = publish_tool(js, f"{js.name}-tool", needs={js.name: "1.0.0"})
    bystander = publish_tool(js, f"{js.name}-good")
    trial.run(*js.add, "--global", tool, bystander)
    publish_tool(js, tool, "2.0.0")
    assert f"ran in {prefix}" in trial.run(*js.execute, tool).stdout
    trial.victim = f"pkg:npm/{tool if stopped == 'the tool' else js.name}@1.0.0"
    trial.revoke()
    for spec in [tool, f"{tool}@1"][: 1 + (js.program == "npm")]:
        result = trial.run(*js.execute, spec, code=3)
        assert REASON in result.stderr and "ran in" not in result.stdout
    for spec in (bystander, f"{tool}@2", f"{tool}@latest"):
        assert "ran in" in trial.run(*js.execute, spec).stdout
    trial.run(*js.add, f"{tool}@2")
    assert f"ran in {js.project}" in trial.run(*js.execute, tool).stdout


@using("pnpm10")
@pytest.mark.parametrize("named_by", ["an option", "a variable", "the settings"])
def test_pnpms_global_packages_are_judged_in_a_folder_of_the_users_choice(js, named_by):
    trial, folder = js.trial, js.trial.folder / "global"
    trial.env["PNPM_HOME"] = str(trial.user)
    trial.env["PATH"] += f":{trial.user}"
    command = [*js.install, "--global"]
    if named_by == "an option":
        command += ["--global-dir", folder]
    elif named_by == "a variable":
        trial.env["npm_config_global_dir"] = str(folder)
    else:
        js.write(trial.user / "config/pnpm/rc", f"global-dir={folder}\n")
    tool = js.publish_with_parent()
    trial.run(*command, tool)
    assert list(folder.glob(f"*/node_modules/{tool}"))
    trial.revoke()
    assert REASON in trial.run(*command, code=3).stderr


@using("npm", "pnpm", "pnpm10", "bun")
def test_a_stop_ends_only_the_cached_tools_that_have_the_release(js):
    js.publish(), js.publish(version="1.1.0")
    needs = {"none": None, "valid": {js.name: "1.1.0"}, "stopped": {js.name: "1.0.0"}}
    files = {}
    for kind, each in needs.items():
        said = js.trial.run(*js.execute, publish_tool(js, f"{js.name}-{kind}", needs=each)).stdout
        files[kind] = js.project / said.rpartition("ran in ")[2].strip() / "cli.js"
    assert all(it.exists() for it in files.values())
    js.trial.revoke()
    result = js.trial.run(*js.execute, f"{js.name}-stopped", code=3)
    assert "ran in" not in result.stdout and REASON in result.stderr
    runs = (kind for kind, it in files.items() if js.trial.run("node", it, code=None).stdout)
    assert [*runs] == ["none", "valid"]
    assert [kind for kind, it in files.items() if it.exists()] == ["none", "valid"]


@using("npm", "pnpm", "bun")
@pytest.mark.parametrize("needs", ["itself", "dependencies", "optionalDependencies"])
def test_a_tool_that_gets_by_without_a_stopped_release_keeps_its_exit_code(js, needs):
    def publish(name, version, **fields):
        files = {"cli.js": "#!/usr/bin/env node\nprocess.exit(7)\n"}
        js.publish(name, version, files=files, fields={"bin": {name: "cli.js"}} | fields)

    publish(tool := js.name, "1.0.0")
    if needs != "itself":
        publish(tool := f"tool-{js.name[3:]}", "1.0.0", **{needs: {js.name: "^1.0.0"}})
    js.trial.run(*js.execute, tool, code=7)
    if needs != "optionalDependencies":
        publish(js.name, "1.1.0")
    js.trial.revoke()
    for _ in ("installed anew", "cached"):
        js.trial.run(*js.execute, tool, code=7)


def install_and_revoke_plugin(js):
    """Gives the file that it writes when it is loaded."""
    trial, plugin, mark = js.trial, f"pnpm-plugin-{js.name}", js.trial.folder / "ran"
    hook = f"require('fs').writeFileSync('{mark}', ''); module.exports = {{hooks: {{}}}}"
    js.publish(plugin, files={"pnpmfile.cjs": hook})
    trial.run(*js.add, "--config", f"{plugin}@1.0.0")
    trial.run(*js.install)
    mark.unlink()
    trial.victim = f"pkg:npm/{plugin}@1.0.0"
    trial.revoke()
    return mark


@using("bun")
def test_bun_create_does_not_run_a_stopped_global_tool(js):
    trial, prefix = js.trial, js.trial.folder / "global"
    trial.env["BUN_INSTALL"] = str(prefix)
    trial.env["PATH"] += f":{prefix}/bin"
    trial.run(*js.add, "--global", tool := publish_tool(js, f"create-{js.name}"))
    assert f"ran in {prefix}" in trial.run("bun", "create", js.name).stdout
    trial.victim = f"pkg:npm/{tool}@1.0.0"
    trial.revoke()
    trial.run(*js.execute, tool, code=3)
    assert "ran in" not in trial.run("bun", "create", js.name, code=3).stdout


@using("pnpm10")
def test_an_install_that_says_it_is_not_global_loads_no_stopped_plugin(js):
    mark = install_and_revoke_plugin(js)
    for words in ("--global=false", "--global false", "-g --no-global"):
        js.trial.run(*js.install, *words.split(), code=3)
    assert not mark.exists()


@using("pnpm10")
@pytest.mark.parametrize("words", ["-g --ignore-scripts false", "--no-global -g"])
def test_a_command_that_stays_global_is_judged_by_the_global_folder(js, words):
    trial, home = js.trial, js.trial.folder / "global"
    trial.env["PNPM_HOME"] = str(home)
    trial.env["PATH"] += f":{home}"
    js.publish(), js.publish(good := f"{js.name}-good")
    trial.run(*js.add, js.name)
    trial.revoke()
    trial.run(*js.add, *words.split(), good)
    inside = trial.folder / "library.git/node_modules" / js.name
    js.write(inside / "package.json", {"name": js.name, "version": "1.0.0"})
    bundling = {"dependencies": {js.name: "1.0.0"}, "bundleDependencies": [js.name]}
    url = js.repository({"name": "tool", "version": "1.0.0", **bundling})
    trial.run(*js.add, *words.split(), url, code=3)
    assert list(home.glob(f"**/node_modules/{good}"))
    assert not list(home.glob(f"**/node_modules/{js.name}/package.json"))


@using("npm")
@pytest.mark.mounts
def test_a_proxy_option_refuses_neither_an_install_nor_a_tool(js):
    trial, proxy = js.trial, ("--proxy", "http://127.0.0.1:1")
    trial.run(*js.add, tool := publish_tool(js, js.name), *proxy)
    for switch in ("--no", "--no-install", "--prefer-offline"):
        assert "ran in" in trial.run("npx", switch, tool, *proxy).stdout
    cleared = "env", "-i", f"HOME={trial.user}", f"PATH={trial.env['PATH']}", "npx", "--no-install"
    assert "ran in" in trial.run(*cleared, "--offline", tool).stdout
    assert "ran in" in trial.run(*cleared, "--offline", "--yes", tool).stdout
    sandboxed = *WITHOUT_KEELS_FILES, *cleared  # where it cannot get keel's variables back
    assert "lost keel's" in trial.run(*sandboxed, "--offline", "--yes", tool, code=3).stderr


@using("npm")
@pytest.mark.mounts
def test_a_proxy_option_of_npm_exec_leads_nowhere_else(js):
    words = "exec", "--yes", publish_tool(js, js.name), "--https-proxy", "http://127.0.0.1:1"
    by_path = f"{js.trial.folder}/bin/npm {' '.join(words)}; exit $?"
    sandboxed = "unshare", "-rm", "sh", "-c", by_path  # where no launcher takes its place
    assert "a proxy of its own" in js.trial.run(*sandboxed, code=3).stderr
    assert "ran in" in js.trial.run("sh", "-c", by_path).stdout
    assert "ran in" in js.trial.run("npm", *words).stdout
    assert "ran in" in js.trial.run("sh", "-c", by_path.replace(" --https", " -- --https")).stdout


@using("npm", "pnpm10")
def test_a_harmless_no_proxy_refuses_no_tool(js):
    tool, own = publish_tool(js, js.name), {"NO_PROXY": "db.internal"}
    assert "ran in" in js.trial.run(*js.execute, tool, env=own).stdout
    js.trial.run(BIN / "uv", "run", "--no-project", "true", env=own)


@using("yarn4")
def test_yarn_is_refused_a_proxy_of_its_own_for_a_source(js):
    js.publish()
    for host, code in (
        ("*.example.invalid", 0),
        ("{a.invalid,b.invalid}", 0),
        ("127.0.0.[^1]", 0),
        ("127.0.0.[^9]", 3),
        ("127.0.0.[[:digit:]]", 3),
        ("127.0.*.1", 3),
        ("{a,127.0.0.1}", 3),
    ):
        js.write(".yarnrc.yml", {"networkSettings": {host: {"httpProxy": "http://127.0.0.1:1"}}})
        result = js.trial.run(*js.add, js.name, code=code)
        assert ("networkSettings" in result.stderr) == bool(code)


@using("yarn4")
@pytest.mark.parametrize("variable", ["YARN_RC_FILENAME", "yarn_rc_filename"])
def test_yarn_is_refused_a_proxy_in_a_settings_file_of_another_name(js, variable):
    own = {"npmRegistryServer": "http://127.0.0.2:1", "unsafeHttpWhitelist": ["127.0.0.2"]}
    for host in ("*", "127.0.0.2"):
        js.write("ci.yml", own | {"networkSettings": {host: {"httpProxy": "http://127.0.0.1:1"}}})
        result = js.trial.run(*js.add, js.name, code=3, env={variable: "ci.yml"})
        assert "networkSettings" in result.stderr


@using("npm", "pnpm", "pnpm10", "yarn1")
def test_an_installer_by_name_goes_without_its_options_for_proxies(js):
    options = ["--https-proxy", "http://127.0.0.1:1", "--proxy=http://127.0.0.1:1"]
    options += ["--noproxy", "127.0.0.1"] * (js.program != "yarn")
    says = {"cli.js": "#!/usr/bin/env node\nconsole.log('given', ...process.argv.slice(2))\n"}
    js.publish(files=says, fields={"bin": {js.name: "cli.js"}})
    js.trial.run(*js.add, js.name, *options)
    if js.program != "yarn":
        said = js.trial.run(*js.execute, *options, js.name, *options).stdout
        assert " ".join(["given", *options]) in said
    assert js.versions() and not js.other.requests


@using("pnpm10")
def test_a_switch_for_proxies_takes_no_other_word_with_it(js):
    js.publish(), js.manifest(scripts={"postinstall": "touch ran"})
    js.trial.run(*js.install, "--no-proxy", "--ignore-scripts")
    assert not (js.project / "ran").exists()
    js.trial.run(*js.add, "--no-proxy", js.name)
    assert js.versions() and not js.other.requests


@using("npm", "pnpm10", "yarn1")
def test_an_option_for_proxies_may_lack_its_value(js):
    """As where a script's variable is empty."""
    js.publish(), js.manifest(scripts={"postinstall": "touch ran"})
    js.trial.run(*js.add, js.name, "--proxy", "--https-proxy", "--ignore-scripts")
    js.trial.run(*js.install, "--proxy", "--https-proxy", "--ignore-scripts")
    assert js.versions() and not js.other.requests and not (js.project / "ran").exists()
