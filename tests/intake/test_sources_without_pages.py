"""An upstream's project, when mirrors send no bytes and a source has only its tarballs."""

import pytest

from tests.support.liar import lying_mirror, withholds_bytes
from tests.support.nodes import Js
from tests.support.paths import Trial


@pytest.fixture
def js(site, upstream, tmp_path):
    """pnpm, for a project whose later release has lost its provenance."""
    trial = Trial(site.cluster, tmp_path)
    with trial.stack, lying_mirror(site.cluster) as liar:
        attested = upstream.add_npm(trial.name, "1.0.0")
        attested["dist"]["attestations"] = {"provenance": {"predicateType": "provenance/v1"}}
        upstream.add_npm(trial.name, "1.0.1")
        upstream.npm[trial.name]["time"]["1.0.1"] = "2021-01-01T00:00:00.000Z"
        site.fetch(*(f"pkg:npm/{trial.name}@{it}" for it in ("1.0.0", "1.0.1")))
        site.agent.get(f"/npm/{trial.name}")
        liar.lie = withholds_bytes
        js = Js(trial, "pnpm")
        js.liar, url = liar, f"{upstream.url}/npm/"
        js.configure(url)
        trial.env |= {"KEEL_MIRRORS": liar.url, "KEEL_SOURCES": f"npm={url}"}
        yield js


def test_a_source_supplies_an_installer_whose_registry_is_the_upstream(js):
    js.trial.run(*js.add, js.name)
    assert js.versions() == {"1.0.1"}


def test_pnpms_trust_policy_is_not_passed_for_want_of_upstreams_page(js):
    js.write("pnpm-workspace.yaml", "trustPolicy: no-downgrade\nfetchRetries: 0\n")
    command = *js.add, f"{js.name}@1.0.1", "--registry", f"{js.trial.agent}/npm/"
    assert js.trial.run(*command, code=None).returncode and not js.versions()
    js.liar.lie = None
    assert "downgrade" in js.trial.run(*command, code=1).output.lower()


def test_a_pnpm_without_a_trust_policy_gets_its_optional_dependency_from_a_source(js):
    js.write("pnpm-workspace.yaml", "fetchRetries: 0\n")
    js.trial.run(*js.add, "--save-optional", js.name, "--registry", f"{js.trial.agent}/npm/")
    assert js.versions() == {"1.0.1"}
