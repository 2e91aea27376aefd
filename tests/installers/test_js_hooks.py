"""JavaScript's installers give nothing stopped however a script starts them."""

import json
import shutil
import ssl
from http.server import BaseHTTPRequestHandler

import pytest

from keelmirror.trust import certificates
from tests.support.nodes import NPMS, Js
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN

APART = "unshare -rm env"  # where no launcher can take an installer's place
HEAP = "NODE_OPTIONS=--max-old-space-size=4096"
SAYS = "#!/usr/bin/env node\nconsole.log('it ran', ...process.argv.slice(2))"


@pytest.fixture
def js(trial, request):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, request.param)


def past_the_shim(js, line, **options):
    """As after a version manager has put its folder first."""
    script = f'export PATH="{js.trial.folder}/bin:$PATH"; {line} && echo "ended $?"'
    return js.trial.run("bash", "-c", script, **options)


def refused(js, line, reason=REASON):
    result = past_the_shim(js, line, code=3)
    assert reason in result.stderr and "it ran" not in result.stdout
    name = js.trial.victim.partition("/")[2].partition("@")[0]
    assert not [
        it for at in ("", "web/") for it in js.project.glob(f"{at}node_modules/**/{name}/*.js")
    ]


@pytest.mark.parametrize(
    ("js", "line"),
    [
        ("npm", f"{HEAP} npm ci --cache .npm --prefer-offline"),
        ("yarn1", f"{HEAP} yarn install --cache-folder .yarn-cache"),
        ("pnpm10", f"{HEAP} pnpm install --store-dir .store"),
    ],
    indirect=["js"],
)
def test_one_past_the_shim_is_judged_by_its_lockfile(js, line):
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.run(*js.install)
    js.clean()
    assert "ended 0" in past_the_shim(js, line).stdout and js.versions() == {"1.0.0"}
    js.trial.revoke()
    js.clean()
    refused(js, line)


@pytest.mark.parametrize("js", NPMS, indirect=True)
@pytest.mark.parametrize("words", ["ci --prefix web --cache .npm", "install ./web/local.tgz"])
def test_an_npm_past_the_shim_is_judged_by_its_arguments(js, words):
    js.write("web/package.json", {"name": "web", "dependencies": {js.name: "1.0.0"}})
    shutil.copy(js.publish(), js.project / "web/local.tgz")
    js.trial.run("npm", "install", "--prefix", "web")
    line = f"{HEAP} npm {words} --prefer-offline"
    assert "ended 0" in past_the_shim(js, line).stdout
    js.delete("web/node_modules")
    js.start_afresh()
    js.trial.revoke()
    refused(js, line)


@pytest.mark.parametrize(
    ("js", "line"),
    [
        ("npm", "npm run lint"),
        ("npm", "NO_PROXY=127.0.0.1 npm --silent run lint"),
        ("npm", "npm uninstall NAME"),
        ("pnpm10", "NO_PROXY=127.0.0.1 pnpm run lint"),
    ],
    indirect=["js"],
)
def test_one_past_the_shim_runs_and_removes_past_a_stopped_lockfile(js, line):
    js.publish()
    js.manifest({js.name: "1.0.0"}, scripts={"lint": "true"})
    js.trial.run(*js.install)
    js.clean()
    js.trial.revoke()
    assert "ended 0" in past_the_shim(js, f"{HEAP} {line.replace('NAME', js.name)}").stdout


@pytest.mark.parametrize(
    ("js", "line"),
    [
        ("npm", "npm_config_noproxy=127.0.0.1 npm install"),
        ("npm", "npm exec --noproxy 127.0.0.1 -y NAME"),
        ("npm", "npx --fetch-retries 0 --noproxy 127.0.0.1 -y NAME"),
        ("pnpm10", "npm_config_noproxy=127.0.0.1 pnpm install"),
        ("pnpm10", "npm_config_no_proxy=127.0.0.1 pnpm dlx NAME"),
        ("pnpm10", "pnpm --config.noproxy=127.0.0.1 dlx NAME"),
    ],
    indirect=["js"],
)
@pytest.mark.mounts
def test_one_that_would_go_around_the_agent_does_not(js, line):
    js.publish(bin=js.name, files={"cli.js": SAYS})
    js.manifest({js.name: "1.0.0"})
    line = line.replace("NAME", js.name)
    refused(js, f"{APART} {line}", "covers a source of packages")
    past_the_shim(js, line, code=None)
    assert not js.other.requests


@pytest.mark.parametrize("js", ["npm"], indirect=True)
@pytest.mark.parametrize(
    "line",
    [
        "npm exec --cache .npm --prefer-offline -y NAME",
        "npm_config_cache=.npm npm install --prefer-offline --no-package-lock --no-save NAME",
    ],
)
def test_an_npm_past_the_shim_takes_nothing_stopped_from_its_own_cache(js, line):
    js.publish(bin=js.name, files={"cli.js": SAYS})
    line = f"{HEAP} {line.replace('NAME', js.name)}"
    assert "ended 0" in past_the_shim(js, line).stdout
    js.delete("node_modules")
    js.trial.revoke()
    refused(js, line)


@pytest.mark.parametrize("js", ["pnpm10"], indirect=True)
@pytest.mark.parametrize(
    ("file", "setting"), [(".npmrc", "no-proxy="), ("pnpm-workspace.yaml", "noProxy: ")]
)
@pytest.mark.mounts
def test_nor_does_a_pnpm_whose_settings_exempt_the_registry(js, file, setting):
    js.publish()
    js.write(file, f"{setting}127.0.0.1\n")
    refused(js, f"{APART} pnpm add {js.name}", "covers a source of packages")
    past_the_shim(js, f"pnpm add {js.name}")
    js.trial.run("pnpm", "add", js.name)
    assert js.versions() and not js.other.requests
    js.write(file, f"{setting}.example\n")
    past_the_shim(js, "pnpm install")


@pytest.mark.parametrize(
    ("js", "line"),
    [("npm", "npx -y"), ("pnpm10", "pnpm"), ("pnpm10", "pnpm dlx"), ("pnpm", "pnpm dlx")],
    indirect=["js"],
)
def test_a_programs_own_proxy_option_is_not_taken_for_the_installers(js, line):
    js.publish(bin=js.name, files={"cli.js": SAYS})
    js.trial.run(*js.add, js.name)
    result = past_the_shim(js, f"{HEAP} {line} {js.name} --proxy http://127.0.0.1:9")
    assert "it ran --proxy" in result.stdout


@pytest.mark.parametrize(
    ("js", "line"),
    [
        ("npm", "npx -y --cache=~/own --prefer-offline create-NAME"),
        ("npm", "npm create -y --cache .npm --prefer-offline NAME"),
        ("pnpm10", "npm_config_cache_dir=$PWD/.cache pnpm dlx create-NAME"),
        ("pnpm10", "pnpm add --store-dir .store --cache-dir .cache --prefer-offline create-NAME"),
        ("yarn1", "yarn add --cache-folder .cache --prefer-offline create-NAME"),
    ],
    indirect=["js"],
)
def test_one_past_the_shim_resolves_nothing_stopped_by_its_own_cache(js, line):
    js.publish()
    js.publish(name := f"create-{js.name}", bin=name, files={"cli.js": SAYS})
    js.trial.victim, line = f"pkg:npm/{name}@1.0.0", line.replace("NAME", js.name)
    assert "ended 0" in past_the_shim(js, f"{HEAP} {line}").stdout
    js.start_afresh()
    js.trial.revoke()
    refused(js, f"{HEAP} {line}")


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_an_npm_whose_lockfile_is_current_may_have_a_stopped_package_in_its_own_cache(js):
    js.publish()
    js.publish(good := f"{js.name}-good")
    js.manifest({good: "1.0.0"})
    line = f"{HEAP} npm install --cache .npm --prefer-offline"
    assert "ended 0" in past_the_shim(js, f"{line}; {line} --no-save {js.name}").stdout
    js.delete("node_modules")
    js.trial.revoke()
    assert "ended 0" in past_the_shim(js, line).stdout and js.versions(good) == {"1.0.0"}
    js.manifest({good: "1.0.0", js.name: "1.0.0"})
    refused(js, line)


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_a_command_that_gets_the_users_own_settings_keeps_the_scripts_libraries(js):
    js.write("editor", 'echo "found $LD_LIBRARY_PATH."')
    script = 'LD_LIBRARY_PATH=/opt/own npm config edit --editor "sh editor"'
    assert "found /opt/own." in js.trial.run("sh", "-c", script).stdout


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_programs_find_their_libraries(js):
    js.trial.env["LD_LIBRARY_PATH"] = "/opt/own"
    said = js.trial.run(
        BIN / "keel", "run", "--", "node", "-p", "process.env.LD_LIBRARY_PATH"
    ).stdout
    assert said == "/opt/own\n"


@pytest.mark.parametrize("js", ["bun"], indirect=True)
def test_a_bun_that_is_started_by_its_path_is_vetted(js):
    shutil.copy(js.publish(), js.project / "vendored.tgz")
    js.manifest({js.name: "file:./vendored.tgz"})
    assert "ended 0" in past_the_shim(js, "bun install").stdout
    js.clean()
    js.trial.revoke()
    refused(js, "bun install")


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_whoever_reads_the_bundle_finds_the_users_certificates(js):
    js.write(".npmrc", f"cafile={js.write('company.pem', 'the company')}\n")
    env = {"SSL_CERT_FILE": str(js.write("system.pem", "the system"))}
    said = js.trial.run("sh", "-c", 'cat "$npm_config_cafile"', env=env).stdout
    assert all(it in said for it in ("the company", "the system", "BEGIN CERTIFICATE"))


@pytest.mark.parametrize("js", ["yarn1"], indirect=True)
@pytest.mark.parametrize("by_variable", [False, True])
def test_what_yarn_starts_trusts_the_users_certificates(js, by_variable):
    company = js.write("company.pem", "the company")
    js.write(".npmrc", f"cafile={company}\n" * (not by_variable))
    script = 'cat "${npm_config_cafile:-$NODE_EXTRA_CA_CERTS}" >direct; npm run --silent nested'
    scripts = {"postinstall": script, "nested": 'cat "$npm_config_cafile" >nested'}
    js.write("package.json", json.dumps({"name": "app", "version": "1.0.0", "scripts": scripts}))
    js.trial.run("yarn", "install", env={"npm_config_cafile": str(company)} if by_variable else {})
    for name in ("direct", "nested"):
        assert "the company" in (js.project / name).read_text()


@pytest.mark.parametrize("js", ["npm"], indirect=True)
@pytest.mark.parametrize("key", ["ca", "ca[]"])
def test_whoever_reads_the_bundle_finds_certificates_that_npmrc_writes_out(js, key):
    certificate = "-----BEGIN CERTIFICATE-----\nthe//company\n-----END CERTIFICATE-----"
    js.write(".npmrc", f"{key}={json.dumps(certificate)}\n")
    assert certificate in js.trial.run("sh", "-c", 'cat "$npm_config_cafile"').stdout


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_npm_uses_no_cache_that_a_variable_in_capitals_names(js):
    js.publish()
    env = {"NPM_CONFIG_CACHE": str(own := js.trial.folder / "own")}
    for shell in ("sh", "bash"):
        js.start_afresh()
        js.trial.run(shell, "-c", f"npm install {js.name}", env=env)
        assert js.versions() == {"1.0.0"} and not own.exists()
    assert js.trial.run("npm", "config", "get", "cache", env=env).stdout == f"{own}\n"


@pytest.mark.parametrize("js", ["pnpm"], indirect=True)
def test_a_native_pnpm_past_the_shim_takes_nothing_stopped_from_its_own_store(js):
    js.publish()
    js.manifest({js.name: "1.0.0"})
    past_the_shim(js, line := "PNPM_CONFIG_STORE_DIR=$PWD/.store pnpm install")
    js.clean()
    js.trial.revoke()
    refused(js, line)


@pytest.mark.parametrize("js", ["pnpm10"], indirect=True)
@pytest.mark.parametrize("option", ["--store", "--store-d", "--config.storeDir"])
def test_pnpm_takes_nothing_stopped_from_a_store_that_any_form_of_the_option_names(js, option):
    js.publish()
    js.trial.run(*js.add, js.name, f"{option}=.store")
    js.clean()
    js.trial.revoke()
    assert (
        REASON in js.trial.run(*js.frozen, f"{option}=.store", code=3).stderr and not js.versions()
    )


@pytest.mark.parametrize("js", ["pnpm"], indirect=True)
def test_pnpm_installs_before_a_script_by_starting_itself_again(js):
    js.publish()
    js.manifest({js.name: "1.0.0"}, scripts={"test": f"node -p \"require('{js.name}').version\""})
    assert js.trial.run("pnpm", "test").stdout.endswith("1.0.0\n")


@pytest.mark.parametrize(
    ("js", "script", "words"),
    [
        ("pnpm", "postinstall", "install"),
        ("pnpm", "prepublishOnly", "publish --dry-run --no-git-checks"),
        ("npm", "prepublishOnly", "publish --dry-run"),
        ("bun", "prepublishOnly", "publish --dry-run"),
    ],
    indirect=["js"],
)
def test_an_installer_that_a_lifecycle_script_starts_by_its_path_is_vetted(js, script, words):
    trial, archive = js.trial, wheel(js.trial.dist, js.name, "1.0.0")
    trial.publish(archive)
    js.manifest(name=f"{js.name}-own", scripts={script: f"{BIN}/uv pip install -t got {archive}"})
    js.write(".npmrc", f"{js.registry.removeprefix('http:')}:_authToken=unused\n")
    trial.run(js.program, *words.split())
    js.delete("node_modules")
    shutil.rmtree(js.project / "got")
    trial.cluster.revoke(f"pkg:pypi/{js.name}@1.0.0", reason=REASON)
    assert REASON in trial.run(js.program, *words.split(), code=3).stderr
    assert not (js.project / "got" / js.name).exists()


def registry(js, uploads, tls=None):
    class Registry(BaseHTTPRequestHandler):
        def __init__(self, connection, *arguments, directory):
            with tls.wrap_socket(connection, server_side=True) if tls else connection as own:
                super().__init__(own, *arguments)

        def do_GET(self, status=404):
            self.send_response(status)
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            uploads.append((self.path, self.headers["Authorization"]))
            self.do_GET(200)

    return f"{js.trial.serve(js.project, handler=Registry)}/"


@pytest.mark.parametrize("js", NPMS, indirect=True)
@pytest.mark.parametrize("certified", ["127.0.0.1", "localhost"])
def test_publishing_to_an_ip_address_checks_the_certificate_against_it(js, certified):
    (ca := js.trial.user / "ca.pem").write_bytes(secret := certificates.new_ca())
    (own := js.trial.user / "host.pem").write_bytes(certificates.issue(secret, "team", certified))
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own)
    js.configure(url := registry(js, uploads := [], tls).replace("http", "https"))
    js.manifest(name=js.name)
    js.write(".npmrc", f"cafile={ca}\n{url.removeprefix('https:')}:_authToken=secret\n")
    result = js.trial.run(js.program, "publish", "--registry", url, code=None)
    assert bool(uploads) == (result.returncode == 0) == (certified == "127.0.0.1"), result.output


@pytest.mark.parametrize("js", ["pnpm", "yarn1", "yarn4", "bun"], indirect=True)
def test_publishing_reaches_the_users_registry(js):
    js.configure(url := registry(js, uploads := []))
    js.manifest(name=js.name)
    js.write(".npmrc", f"{url.removeprefix('http:')}:_authToken=secret\n")
    js.write(".yarnrc.yml", json.dumps({"npmAuthToken": "secret"}))
    words = {"yarn1": "publish --non-interactive", "yarn4": "npm publish", "bun": "publish"}
    js.trial.run(*js.install)
    js.trial.run(js.program, *words.get(js.installer, "publish --no-git-checks").split())
    assert uploads == [(f"/{js.name}", "Bearer secret")]


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_npm_installs_from_a_registry_at_an_ip_address_with_tls(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    js.lockfile.write_text(js.lockfile.read_text().replace("http:", "https:"))
    js.configure(js.registry.replace("http:", "https:"))
    assert "ended 0" in past_the_shim(js, "npm ci --cache .empty").stdout


@pytest.mark.parametrize("js", ["pnpm", "pnpm10", "bun"], indirect=True)
def test_one_past_the_shim_and_the_proxy_adds_a_valid_package_to_a_tree_of_keels(js):
    js.publish(), js.publish(more := f"{js.name}-more")
    js.trial.run(*js.add, js.name)
    past_the_shim(js, f"NO_PROXY=127.0.0.1 {js.program} add {more}")
    assert js.versions(more) == {"1.0.0"}
