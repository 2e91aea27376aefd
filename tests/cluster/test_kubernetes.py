"""The files in ops/rollout, against Kubernetes' schemas and what `keel deploy` writes."""

import tomllib
from pathlib import Path

import pytest
import yaml

from keelmirror.cluster.topology import ROLES
from tests.cluster.test_deploy import deploy
from tests.support.cluster import run
from tests.support.tools import HELM, KUBERNETES_VALIDATE

ROLLOUT = Path(__file__).parents[2] / "ops/rollout"
NODE = '[[node]]\nrole = "{0}"\nname = "{0}-1"\nurl = "https://{0}-1.keel.invalid:7443"\n'


def validate(*paths, **options):
    said = run([KUBERNETES_VALIDATE, "--strict", "-k", "1.34", *paths], **options).output
    assert "WARN" not in said  # of a kind for which it has no schema
    return said


def rendered(role, *settings, **options):
    words = (f"--set={it}" for it in (f"role={role}", *settings))
    return run([HELM, "template", f"{role}-1", ROLLOUT / "node", *words], **options).stdout


def test_every_file_is_valid_and_a_misspelt_field_is_not(tmp_path):
    files = [*ROLLOUT.glob("*.yaml")]
    options = "service=LoadBalancer", "storageClass=ssd", "nodeSelector.region=eu"
    for role in ROLES:
        for at, settings in enumerate(((), options)):
            files.append(tmp_path / f"{role}-{at}.yaml")
            files[-1].write_text(rendered(role, *settings))
    documents = [it for path in files for it in yaml.safe_load_all(path.read_text())]
    assert validate(*files).count(" passed ") == len(documents)

    files[-1].write_text(rendered("signer").replace("readinessProbe", "readynessProbe"))
    assert "readynessProbe" in validate(files[-1], code=1)
    rendered("gateway", code=1)


@pytest.mark.parametrize("role", ROLES)
def test_a_pod_has_what_its_node_toml_names(tmp_path, role):
    intake = '[intake]\nupstreams = { pypi = "https://pypi.invalid" }\n'
    deploy(tmp_path, "".join(map(NODE.format, ROLES)) + intake)
    config = tomllib.loads((tmp_path / f"cluster/nodes/{role}-1/node.toml").read_text())
    kinds = {it["kind"]: it["spec"] for it in yaml.safe_load_all(rendered(role))}
    (container,) = kinds["StatefulSet"]["template"]["spec"]["containers"]
    mounts = {it["mountPath"]: it["name"] for it in container["volumeMounts"]}

    assert container["args"] == [role, "--config=/etc/keel/node.toml"]
    named = filter(None, ("node.toml", config["certificate"], config.get("keys")))
    assert {it for it in mounts if it.startswith("/etc/")} == {f"/etc/keel/{it}" for it in named}
    assert mounts[str(Path(config["dir"]).parent)] == "data"
    assert config["listen"] == f"0.0.0.0:{kinds['Service']['ports'][0]['port']}"
