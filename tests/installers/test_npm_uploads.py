"""An npm past its shim publishes to the agent, or else nothing at its default registry."""

import asyncio
from http.server import SimpleHTTPRequestHandler
from types import SimpleNamespace

import pytest

from keelmirror.agent.base.callers import call_of
from keelmirror.agent.proxy.stray_uploads import is_stray_upload
from tests.support.nodes import NPMS, Js


@pytest.mark.mounts
@pytest.mark.parametrize("installer", NPMS)
def test_one_past_its_shim_uploads_nothing_to_its_default_registry(trial, installer):
    js, uploads = Js(trial, installer), []

    class Accepting(SimpleHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            uploads.append(f"http://{self.headers['Host']}/")
            self.send_response(204)
            self.end_headers()

    default, other = (f"{trial.serve(trial.dist, handler=Accepting)}/" for _ in range(2))
    js.configure(default)
    (trial.user / ".yarnrc.yml").unlink()  # on one line, where a default looks like a scope's
    trial.start_agent()
    with open(trial.user / ".npmrc", "a") as settings:
        registries = default, other, f"{trial.agent}/npm/"
        settings.writelines(f"{it.removeprefix('http:')}:_authToken=x\n" for it in registries)
    by_path = f"{trial.folder}/bin/npm publish"
    apart = "unshare -rm"  # where no launcher can take its place
    for start in ("", apart):
        js.manifest(scripts={"release": f"{start} {by_path}"})
        first = f"PATH={trial.folder}/bin:$PATH {start} npm publish"
        for line in (f"{start} {by_path}", first, "npm run release"):
            result = trial.run("sh", "-c", line, code=None)
            said = "`keel run --` right in front" if start else f"Publishing to {trial.agent}"
            assert not uploads and result.returncode and said in result.stderr, result.output

    (trial.project / ".npmrc").write_text(f"registry={other}\n")
    for words in ("publish", "deprecate a@1 old", "dist-tag add a@1 next"):
        line = by_path.removesuffix("publish") + words
        result = trial.run("sh", "-c", f"{apart} {line}", code=3)
        assert not uploads and "`keel run --` right in front" in result.stderr
        assert trial.run("sh", "-c", line, code=None).returncode and not uploads
    said = trial.run("sh", "-c", f"{by_path} --dry-run", env={"KEEL_NO_GATE": "1"}).output
    assert f"Publishing to {trial.agent}" in said
    (trial.project / ".npmrc").unlink()

    trial.run("sh", "-c", f"{by_path} --registry {other}")
    trial.run("sh", "-c", f"npm publish --registry {default}")
    trial.run(*by_path.split(), "--registry", default)
    assert uploads == [other, default, default]


@pytest.mark.parametrize(("verb", "is_stray"), [("", True), ("run", True), ("publish", False)])
def test_the_public_registry_counts_without_a_setting(verb, is_stray):
    """No real npm is used, since a failure would then send an upload there."""
    process = SimpleNamespace(call=call_of(["npm publish"]))
    caller = SimpleNamespace(process=process, env={"A": "b"}, launched_verb=verb, defaults=[])
    assert asyncio.run(is_stray_upload(caller, "registry.npmjs.org", 443)) == is_stray
