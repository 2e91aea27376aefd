"""Publishing through the agent: whose token is used, where it goes, and what is taken."""

import base64
import json
import os
from itertools import count

import pytest
from aiohttp import web

from keelmirror.ecosystems.archives import inspect
from keelmirror.errors import Rejected
from keelmirror.trust.signing import SigningKey
from keelmirror.verify.roots import Root
from keelmirror.wire.messages import encode
from keelmirror.wire.replicas import REPLICAS, ReplicaList
from tests.support.agent import RunningAgent
from tests.support.cluster import run
from tests.support.liar import Forges, lying_mirror
from tests.support.packages import npm_tarball, wheel
from tests.support.tools import POETRY

pytestmark = pytest.mark.xdist_group("agent-publishing")


def reader_agent(cluster, home, **env):
    """One whose configuration can only read, and names no replica."""
    agent = RunningAgent(cluster, home)
    cluster.keel("run", "--", "true", home=home, config=cluster.client_file, env=env)
    return agent


def put(agent, archive, token, url=""):
    name, data = inspect(archive).entry.project, base64.b64encode(archive.read_bytes()).decode()
    body = json.dumps({"versions": {"1.0.0": {}}, "_attachments": {"a.tgz": {"data": data}}})
    return agent.request("PUT", f"{url or '/npm'}/{name}", body, Authorization=f"Bearer {token}")


def test_the_token_that_a_tool_brings_is_enough(cluster, tmp_path):
    agent, archive = reader_agent(cluster, "reader"), npm_tarball(tmp_path, "by-reader")
    assert put(agent, archive, cluster.token).status == 403
    assert put(agent, archive, cluster.admin_config.token).status == 200
    assert agent.get("/npm/by-reader/-/by-reader-1.0.0.tgz").body == archive.read_bytes()


@pytest.mark.parametrize("key", ["its own", "a replica's"])
def test_a_mirror_cannot_have_the_token_sent_elsewhere(cluster, tmp_path, key):
    async def names_itself(liar, request, body):
        if request.path != REPLICAS:
            return None
        own, listed = SigningKey(os.urandom(32)), ReplicaList([(liar.url, "authority-0")])
        real = next(iter(Root(cluster.client_config.root.encode()).key_ids))
        public = own.public if key == "its own" else real
        return web.Response(
            body=encode(ReplicaList(listed.peers, public, own.sign(listed.subject)))
        )

    with lying_mirror(cluster) as liar:
        liar.lie, token = names_itself, cluster.admin_config.token
        agent = reader_agent(cluster, f"misled-{len(key)}", KEEL_MIRRORS=liar.url)
        assert "no replica has signed" in put(agent, npm_tarball(tmp_path, "led"), token).reason
        assert token not in liar.tokens


def test_one_replicas_key_cannot_have_the_token_sent_elsewhere(make_cluster, tmp_path):
    async def names_itself(liar, request, body):
        if request.path != REPLICAS:
            return None
        listed = ReplicaList([(liar.url, "authority-0")])
        signed = ReplicaList(listed.peers, key.public, key.sign(listed.subject))
        return web.Response(body=encode(signed))

    cluster = make_cluster(authorities=3, mirrors=1)
    (key,), token = Forges(cluster, ["authority-0"]).keys, cluster.admin_config.token
    with lying_mirror(cluster) as liar:
        liar.lie = names_itself
        agent = reader_agent(
            cluster, "misled", KEEL_MIRRORS=f"{liar.url},{cluster.url('mirror-0')}"
        )
        assert put(agent, npm_tarball(tmp_path, "led"), token).status == 200
        assert token not in liar.tokens


def test_the_replicas_are_asked_again_and_are_remembered(cluster, tmp_path):
    async def fails(liar, request, body):
        return web.Response(status=503) if request.path == REPLICAS and next(asked) != 2 else None

    with lying_mirror(cluster) as liar:
        liar.lie, asked = fails, count()
        agent = reader_agent(cluster, "patient", KEEL_MIRRORS=liar.url)
        for name in ("at-the-third-try", "from-memory"):
            assert put(agent, npm_tarball(tmp_path, name), cluster.admin_config.token).status == 200


def test_a_token_meant_for_another_registry_is_not_used(cluster, agent, tmp_path):
    archive, token = npm_tarball(tmp_path, "astray"), cluster.admin_config.token
    assert put(agent, archive, token, "http://registry.npmjs.org").status == 403
    assert agent.get("/npm/astray").status == 404


def test_poetry_skips_a_file_whose_name_is_taken(cluster, agent, tmp_path):
    (tmp_path / "pyproject.toml").write_text('[project]\nname = "rebuilt"\nversion = "1.0"\n')
    env = {
        "PATH": os.environ["PATH"],
        "HOME": str(tmp_path),
        "POETRY_KEYRING_ENABLED": "false",
        "POETRY_REPOSITORIES_OWN_URL": f"{agent.url}/pypi/legacy/",
        "POETRY_HTTP_BASIC_OWN_USERNAME": "__token__",
        "POETRY_HTTP_BASIC_OWN_PASSWORD": cluster.admin_config.token,
    }
    command = [POETRY, "publish", "-r", "own"]
    first = wheel(tmp_path / "dist", "rebuilt").read_bytes()
    run(command, cwd=tmp_path, env=env)
    again = wheel(tmp_path / "dist", "rebuilt", files={"more.py": ""})
    run(command, cwd=tmp_path, env=env, code=1)
    run([*command, "--skip-existing"], cwd=tmp_path, env=env)
    assert agent.get(f"/pypi/files/rebuilt/1.0/{again.name}").body == first


def test_a_local_label_may_be_in_the_file_name_alone(tmp_path):
    def described(version, named):
        path = wheel(tmp_path, "kern", version).rename(tmp_path / f"kern-{named}-py3-none-any.whl")
        return inspect(path).entry.version

    assert described("2.5.8", "2.5.8+cu122") == "2.5.8+cu122"
    for version, named in [("2.5.7", "2.5.8+cu122"), ("2.5.8+cpu", "2.5.8+cu122"), ("1+cpu", "1")]:
        with pytest.raises(Rejected, match="disagrees"):
            described(version, named)


def test_a_published_package_keeps_its_own_fields(agent, tmp_path):
    fields = {"ng-update": {"migrations": "./moves.json"}, "deprecated": "says itself"}
    agent.publish(npm_tarball(tmp_path, "custom", fields=fields | {"blob": "x" * (2 << 20)}))
    version = agent.get("/npm/custom/latest").json
    assert version["ng-update"] == fields["ng-update"]
    assert not {"deprecated", "blob"} & version.keys()
