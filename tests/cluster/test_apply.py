"""`keel deploy --apply`, on a cluster whose nodes are started as their units would start them."""

import subprocess
from contextlib import ExitStack

import msgspec
import pytest
import tomli_w
from hypothesis import given
from hypothesis import strategies as st

from keelmirror.cluster.applying import APPLIED, merged_intake, plan
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.store_changes import NEW_STORES
from keelmirror.config import IntakeConfig, StoreConfig
from keelmirror.errors import KeelError
from tests.support.cluster import KEEL, clean_environment, eventually
from tests.support.operating import admin, installing
from tests.support.upstream import advisory, running_upstream


class Site:
    def __init__(self, cluster, stack):
        self.cluster, self._stack, self._processes = cluster, stack, {}
        self.nodes, self.top, self.vault = {}, {}, cluster.base / "vault"
        self.add("authority", "auth"), self.add("mirror", "m1"), self.add("signer", "s1")
        self.deploy()

    def add(self, role, name):
        url, data = f"https://127.0.0.1:{free_ports(1)[0]}", self.cluster.base / f"data-{name}"
        workers = {"workers": 1} if role == "mirror" else {}
        self.nodes[name] = {"role": role, "name": name, "url": url, "dir": str(data), **workers}

    def deploy(self, *words, vault=None, **options):
        path = self.cluster.base / "topology.toml"
        path.write_text(tomli_w.dumps(self.top | {"node": [*self.nodes.values()]}))
        where = "--dir", self.cluster.folder, "--offline", vault or self.vault
        return self.cluster.keel("deploy", path, *where, *words, **options)

    def apply(self, *words, **options):
        return self.deploy("--apply", *words, **options)

    def start(self, *names):
        for name in names:
            self.stop(name)
            words = self.nodes[name]["role"], "--config", self.cluster.deployment.node_file(name)
            env = clean_environment() | {"XDG_STATE_HOME": str(self.cluster.base / "state")}
            self._processes[name] = subprocess.Popen([*KEEL, *words], env=env)
            self._stack.callback(self.stop, name)
        eventually(lambda: set(names) <= self.serving(), 120)

    def stop(self, name):
        if process := self._processes.pop(name, None):
            process.terminate()
            process.wait()

    def serving(self):
        return {it["name"] for it in self.cluster.status().get("nodes", ()) if it["serving"]}

    def files(self):
        paths = (it for it in self.cluster.folder.rglob("*") if it.is_file())
        return {path: path.read_bytes() for path in paths}

    def fetch(self, name, **options):
        words = "fetch", f"pkg:pypi/{name}@1.0", "--to", "out"
        return self.cluster.keel(*words, config=self.cluster.client_file, **options)


@pytest.fixture
def site(make_cluster):
    with ExitStack() as stack:
        yield Site(make_cluster(start=False), stack)


@pytest.mark.option("deploy --apply")
def test_a_running_cluster_gains_changes_and_loses_intake_while_installs_go_on(site, tmp_path):
    cluster = site.cluster
    site.start(*site.nodes)
    with (
        running_upstream(tmp_path / "public") as public,
        running_upstream(tmp_path / "team") as team,
        installing(cluster),
    ):
        for name in ("early", "late", "bad", "acme-tool", "hand-made", "never"):
            public.add_python(name, "1.0")
        team.add_python("inhouse", "1.0")
        site.add("intake", "in1"), site.add("mirror", "m2"), site.add("signer", "s2")
        intake = {"upstreams": {"pypi": f"{public.url}/simple"}, "reserved": ["pypi/acme-"]}
        site.top["intake"] = intake
        assert "add the intake in1" in site.apply().stdout
        site.start("in1", "s2")
        site.fetch("early", env={"KEEL_MIRRORS": cluster.url("m1")})  # which has not restarted
        site.start("m2")

        own = cluster.node_config("in1").intake
        edited = msgspec.structs.replace(own, reserved=(*own.reserved, "pypi/hand-"))
        cluster.configure("in1", intake=edited)
        public.advisories = [advisory("MAL-1", "PyPI", "bad", ["1.0"])]
        intake["upstreams"]["pypi:team"] = f"{team.url}/simple".replace("//", "//me:secret@")
        intake["feeds"] = [f"{public.url}/feed.json"]
        said = site.apply().stdout
        assert "it has the upstream pypi:team" in said and "secret" not in said
        assert "Copy the files of in1" in said and "no longer" not in said
        site.start("in1")
        for name, code in {"early": 0, "inhouse": 0, "late": 0, "bad": 3}.items():
            site.fetch(name, code=code)
        for reserved in ("acme-tool", "hand-made"):
            site.fetch(reserved, code=5)

        tokens = [cluster.deployment.node_token(it) for it in ("in1", "m2", "s1")]
        del site.nodes["in1"], site.nodes["m2"], site.nodes["s1"], site.top["intake"]
        assert "Switch off s1, in1, m2." in site.apply().stdout
        assert {cluster.get("auth", "/v1/status", it)[0] for it in tokens} == {401}
        site.stop("in1"), site.stop("m2"), site.stop("s1")
        assert site.serving() == {"auth", "m1", "s2"}
        for name, code in {"early": 0, "bad": 3, "never": 5}.items():
            site.fetch(name, code=code, home="afterwards")
    assert "already" in site.apply().stdout


@pytest.mark.option("deploy --timeout")
def test_an_interrupted_change_is_finished_and_the_admins_changes_stay(site):
    cluster, offline = site.cluster, ("--offline", site.vault)
    site.start(*site.nodes)
    site.add("mirror", "m2"), site.add("mirror", "extra")
    extra = site.nodes.pop("extra")
    admin(cluster, "add-mirror", "extra", "--url", extra["url"], *offline)
    site.stop("auth")
    assert "the change is kept" in site.apply("--timeout=1", code=1).stderr
    site.start("auth")
    assert "extra stays" in site.apply().stdout
    assert cluster.names("mirror") == ["m1", "extra", "m2"]

    admin(cluster, "remove-mirror", "m2")
    assert "m2 stays removed" in site.apply().stdout
    site.nodes["extra"] = extra
    site.apply()
    del site.nodes["extra"]
    site.apply()
    assert cluster.names("mirror") == ["m1"]


def test_what_was_written_into_an_intake_nodes_file_outlasts_that_node(site):
    def reserved(name):
        return {*site.cluster.node_config(name).intake.reserved}

    def reserve(name, prefix):
        own = site.cluster.node_config(name).intake
        edited = msgspec.structs.replace(own, reserved=(*own.reserved, prefix))
        site.cluster.configure(name, intake=edited)

    site.start("auth")
    site.top["intake"] = {"upstreams": {"pypi": "http://127.0.0.1:9"}, "reserved": ["pypi/a"]}
    site.add("intake", "in1")
    site.apply()
    reserve("in1", "pypi/b")
    del site.nodes["in1"]
    site.add("intake", "in2")
    site.apply()
    assert reserved("in2") == {"pypi/a", "pypi/b"}
    site.add("intake", "spare")
    site.apply()
    assert reserved("spare") == {"pypi/a", "pypi/b"}
    reserve("in2", "pypi/c")
    del site.nodes["in2"]
    assert "Copy the files of spare" in site.apply().stdout
    assert reserved("spare") == {"pypi/a", "pypi/b", "pypi/c"}
    del site.nodes["spare"], site.top["intake"]
    assert "pypi/c" in site.apply().stdout


def test_a_mirror_that_the_admin_added_and_removed_stays_removed(site):
    site.start("auth")
    site.apply()
    site.add("mirror", "extra")
    url = site.nodes["extra"]["url"]
    admin(site.cluster, "add-mirror", "extra", "--url", url, "--offline", site.vault)
    admin(site.cluster, "remove-mirror", "extra")
    for _ in range(2):
        assert "extra stays removed" in site.apply().stdout
    extra = site.nodes.pop("extra")
    site.apply()
    site.nodes["extra"] = extra
    assert "add the mirror extra" in site.apply().stdout


def test_a_change_that_is_run_again_names_all_its_machines(site):
    site.add("mirror", "m2")
    site.nodes["m1"]["workers"] = 2
    site.apply("--timeout=1", code=1)
    site.start("auth")
    said = site.apply().stdout
    assert "Set up the machines of m2" in said and "Copy the files of m1" in said
    assert "m2" not in site.apply().stdout


def test_a_mirror_whose_removal_was_interrupted_can_be_put_back(site):
    site.start("auth")
    site.add("mirror", "m2")
    site.apply()
    site.stop("auth")
    mirror = site.nodes.pop("m2")
    site.apply("--timeout=1", code=1)
    site.start("auth")
    site.nodes["m2"] = mirror
    said = site.apply()
    assert "finishing an interrupted change" in said.stderr
    assert "Set up the machines of m2" in said.stdout


def test_only_what_the_file_has_changed_of_the_stores_is_applied(site):
    def store(name, key="old"):
        return StoreConfig(name, name, f"https://{name}.invalid", "bucket", key, key)

    def planned(last, present, wanted):
        deployment = site.cluster.deployment
        topology = msgspec.structs.replace(deployment.topology, stores=present)
        deployment.note(file_stores=last, topology=topology)
        change = plan(deployment, msgspec.structs.replace(topology, stores=wanted))
        return change.topology.stores, " ".join(change.notes)

    eu, us, ap, sa = map(store, ("eu", "us", "ap", "sa"))
    rekeyed = store("eu", "new")
    stores, said = planned((eu, us), (rekeyed, ap), (eu, us))
    assert stores == (rekeyed, ap) and "correct the file" in said
    assert planned((eu, us), (eu, ap), (rekeyed, us, sa))[0] == (rekeyed, ap, sa)
    stores, said = planned((eu, us), (eu, us, ap), (eu, sa))
    assert stores == (eu, ap, sa) and "remove the store us" in said
    (site.cluster.folder / NEW_STORES).touch()  # as 0.6.0 leaves a folder
    with pytest.raises(KeelError, match="set-stores"):
        planned(None, (eu, ap), (eu, us))
    (site.cluster.folder / APPLIED).write_text('{"format": 1, "nodes": []}')
    assert planned(None, (eu, ap), (rekeyed, ap, us))[0] == (rekeyed, ap, us)


def test_no_node_takes_the_address_that_a_replica_has_left(site):
    site.add("mirror", "m2")
    site.cluster.deployment.note(
        moves={"auth": (site.nodes["m2"]["url"], site.nodes["auth"]["url"])}
    )
    assert "another port" in site.apply(code=1).stderr


@pytest.mark.option("deploy --dry-run")
def test_what_cannot_be_done_changes_nothing(site, tmp_path):
    site.apply()
    files, site.nodes["m1"]["workers"] = site.files(), 3
    assert "change the settings of the mirror m1" in site.apply("--dry-run").stdout
    for table, key, value, says in (
        (site.top, "max-age", 30, "max-age cannot change"),
        (site.nodes["auth"], "name", "other", "the replicas are fixed"),
        (site.nodes["auth"], "url", "https://127.0.0.1:9", "replace-replica"),
        (site.nodes["m1"], "name", "m9", "no mirror would be left"),
        (site.nodes["m1"], "region", "mars", "another name"),
    ):
        kept, table[key] = dict(table), value
        assert says in site.apply(code=1).stderr
        table.clear(), table.update(kept)
    site.add("signer", "s2")
    assert "--offline" in site.apply(vault=tmp_path / "elsewhere", code=1).stderr
    words = "up", "--dir", site.cluster.folder, "--upstream=pypi=http://127.0.0.1:9"
    assert "keel deploy --apply" in site.cluster.keel(*words, code=2).stderr
    assert site.files() == files


def test_a_nodes_own_settings_change_without_the_replicas_and_its_owners_stay(site):
    cluster = site.cluster
    cluster.configure("m1", trail_bytes=123 << 20)
    site.nodes["m1"] |= {"workers": 3, "cache-bytes": 1 << 30, "listen": "127.0.0.1:443"}
    site.top["program"] = "/usr/bin/keel"
    site.apply()
    config = cluster.node_config("m1")
    assert (config.workers, config.cache_bytes, config.trail_bytes) == (3, 1 << 30, 123 << 20)
    unit = (cluster.deployment.node_folder("m1") / "keel-m1.service").read_text()
    assert "/usr/bin/keel" in unit and "CAP_NET_BIND_SERVICE" in unit


_KEYS = st.sampled_from(["pypi", "pypi:a", "pypi:b", "npm"])
_URLS = st.sampled_from(["https://a.invalid", "https://b.invalid", "https://c.invalid"])
_INTAKES = st.builds(
    IntakeConfig,
    upstreams=st.dictionaries(_KEYS, _URLS),
    feeds=st.lists(_URLS, unique=True).map(tuple),
    reserved=st.lists(st.sampled_from(["pypi/a", "pypi/b", "npm/@c/"]), unique=True).map(tuple),
    min_age=st.sampled_from([0, 1, 2]),
)


@given(_INTAKES, _INTAKES, _INTAKES)
def test_intake_loses_only_what_was_taken_out_of_the_file(base, own, wanted):
    merged = merged_intake(base, own, wanted)
    for field in ("upstreams", "feeds", "reserved"):
        was, has, wants, got = (set(getattr(it, field)) for it in (base, own, wanted, merged))
        assert has - got == (has & was) - wants and wants - was <= got <= has | wants
    assert merged_intake(base, own, base) == own
    assert merged_intake(base, merged, wanted) == merged
    alone = merged_intake(base, base, wanted)
    assert [*alone.upstreams.items()] == [*wanted.upstreams.items()]
    assert alone.min_age == wanted.min_age


def test_the_order_of_the_upstreams_is_applied_and_a_nodes_own_stays_ahead(site):
    def order():
        return [*site.cluster.node_config("in1").intake.upstreams]

    site.start("auth")
    upstreams = dict.fromkeys(("pypi:vendor", "pypi:team"), "http://127.0.0.1:9")
    site.top["intake"] = {"upstreams": upstreams}
    site.add("intake", "in1")
    site.apply()
    own = site.cluster.node_config("in1").intake
    edited = {"pypi:corp": "http://127.0.0.1:8"} | own.upstreams
    site.cluster.configure("in1", intake=msgspec.structs.replace(own, upstreams=edited))
    upstreams["npm"] = "http://127.0.0.1:9"
    site.apply()
    assert order() == ["pypi:corp", "pypi:vendor", "pypi:team", "npm"]
    upstreams["pypi:vendor"] = upstreams.pop("pypi:vendor")
    assert "in the order pypi:corp, pypi:team" in site.apply().stdout
    assert order() == ["pypi:corp", "pypi:team", "npm", "pypi:vendor"]


def test_a_change_of_the_stores_that_was_not_written_is_found_again(site, monkeypatch):
    def fail(*_):
        raise OSError("no space left")

    stores = tuple(StoreConfig(it, it, f"https://{it}.invalid", "bucket", "k", "k") for it in "ab")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="space"):
        patch.setattr("keelmirror.cluster.deployment._write_toml", fail)
        site.cluster.deployment.store_stores(stores)
    deployment = site.cluster.deployment
    change = plan(deployment, msgspec.structs.replace(deployment.topology, stores=stores))
    assert [it.name for it in change.changed] == ["auth"]
