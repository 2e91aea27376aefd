"""Publishing, intake and stops of Go modules, as the real go command meets them."""

import json
import re
import shutil
from hashlib import sha256

import pytest

from keelmirror.ecosystems.golang.paths import unescape
from tests.support import golang
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, running_cluster
from tests.support.golang import HOST, PSEUDO, Proxy, module_files, module_zip, write
from tests.support.paths import REASON, Trial
from tests.support.upstream import advisory


class Site:
    def __init__(self, cluster, proxy):
        self.cluster, self.proxy = cluster, proxy
        self.trial = Trial(cluster, cluster.base / "machine", "golang")
        self.project = self.trial.project
        golang.equip(self.trial, proxy.url)

    def go(self, *arguments, code=0, **env):
        return self.trial.run("go", *arguments, code=code, env=env).output

    def check(self, path, code):
        return self.trial.keel("check", path, code=code).output

    def heard_of(self, word):
        return [it for it in self.proxy.asked if word in it]


@pytest.fixture
def site(tmp_path):
    with Proxy(tmp_path / "upstream").served() as proxy:
        write(proxy.folder / "feed.json", "[]")
        options = {"upstream": f"golang={proxy.url}", "feed": f"{proxy.url}/feed.json"}
        options |= {"refresh": 1, "reserve": f"golang/{HOST}/corp/", "mirrors": 1, "workers": 1}
        with (
            running_cluster(tmp_path, **options) as cluster,
            (it := Site(cluster, proxy)).trial.stack,
        ):
            yield it


@pytest.mark.parametrize("source", ["published", "upstream"])
def test_a_revoked_version_still_lends_its_go_mod_to_the_graph(site, source):
    cluster, lib = site.cluster, f"{HOST}/lib"
    proxy = site.proxy if source == "upstream" else Proxy(site.trial.dist)
    old = proxy.add(lib, more="// its own\n")
    twin, new = proxy.add(lib, "v1.1.0"), proxy.add(lib, "v1.2.0")  # with the same go.mod
    top = proxy.add(f"{HOST}/top", requires=[old], go="1.16")
    if source == "published":
        alone = (
            shutil.copy(it, site.trial.user / f"{at}.zip")
            for at, it in enumerate(proxy.folder.rglob("*.zip"))
        )
        assert len(cluster.publish(*alone)["files"]) == 8
    cluster.keel("fetch", "--to", site.trial.dist / "got", f"pkg:golang/{twin}")
    assert (site.trial.dist / "got/v1.1.0.mod").read_text() == golang.go_mod(lib)
    golang.project(site.project, [top, twin])
    site.go("mod", "tidy")
    site.go("mod", "download", f"{lib}@latest")
    cluster.revoke(f"pkg:golang/{lib}@1.0.0", twin, reason=REASON)

    assert f"{twin}: revoked ({REASON}" in site.go("build", code=3)
    site.go("get", f"{lib}@latest")  # which is what the refusal advises
    site.go("mod", "tidy")
    assert f"{old.replace('@', ' ')}/go.mod" in (site.project / "go.sum").read_text()
    assert site.go("run", ".").count(f"<{lib} v1.2.0>") == 2
    site.check(".", 0)
    agent = RunningAgent(cluster, site.trial.home)
    assert agent.get(f"/golang/{lib}/@v/list").body == b"v1.2.0\n"
    answers = [agent.get(f"/golang/{lib}/@v/v1.0.0.{it}") for it in ("mod", "info", "zip")]
    assert [it.status for it in answers] == [200, 200, 403] and REASON in answers[2].reason
    cluster.keel("fetch", "--to", site.trial.dist, f"pkg:golang/{old}", code=3)

    cluster.keel("hold", "--yes", "--reason", "suspect", f"pkg:golang/{lib}")
    assert f"{new}: held (suspect" in site.go("build", code=3)
    cluster.keel("release", f"pkg:golang/{lib}")
    site.go("run", ".")

    digest = sha256((proxy.at(lib) / "v1.0.0.mod").read_bytes()).hexdigest()
    cluster.revoke(f"sha256:{digest}", reason="a bad go.mod")
    assert "a bad go.mod" in site.go("mod", "graph", code=3)
    site.check("go.sum", 3)
    digest = sha256((proxy.at(lib) / "v1.2.0.zip").read_bytes()).hexdigest()
    cluster.revoke(f"sha256:{digest}", reason="a bad zip")
    assert "a bad zip" in site.go("build", code=3)

    # What is left for the graph does not keep an upstream's name from being taken over.
    cluster.revoke(new)
    cluster.publish(module_zip(site.trial.user, lib, "v1.3.0"))


def test_a_refusal_advises_a_step_that_keeps_what_needs_the_newest_version(site):
    lib = f"{HOST}/lib"
    site.proxy.add(lib)
    top = site.proxy.add(f"{HOST}/top", requires=[bad := site.proxy.add(lib, "v1.1.0")])
    golang.project(site.project, [top])
    site.go("mod", "tidy")
    site.cluster.revoke(f"pkg:golang/{bad}", reason=REASON)
    steps = re.findall("`go (.+?)`", site.go("build", code=3).replace("OLDER", "v1.0.0"))
    for step in steps[-2:]:
        site.go(*step.split())
    assert f"<{HOST}/top v1.0.0><{lib} v1.0.0>" in site.go("run", ".")
    site.check(".", 0)


def test_private_names_reach_neither_upstream_nor_the_checksum_database(site):
    trial, own, hidden = site.trial, f"{HOST}/team/Own", f"{HOST}/hidden/lib.git"
    public = site.proxy.add(f"{HOST}/public")
    site.proxy.add(f"{own}/cmd", "v1.9.0")  # a namesake of a part of it
    site.proxy.sign()
    site.cluster.publish(module_zip(trial.dist, own, "v1.0.0", module_files(own, "own", [public])))
    trial.env["GOSUMDB"] = golang.GOSUMDB
    command = "run", f"{own}/cmd/say@latest"
    assert "add it to GONOSUMDB" in site.go(*command, code=1)
    assert f"<{own} own>" in site.go(*command, GONOSUMDB=own)
    site.go("run", f"{HOST}/corp/secret@v1.0.0", code=1)
    assert site.heard_of(f"/lookup/{public}") and site.heard_of("/tile/")

    # The go command's own verification is on.
    forged = site.proxy.add(f"{HOST}/forged")
    site.proxy.sign()
    site.proxy.add(f"{HOST}/forged", files={"lib.go": "package lib\n"})
    shutil.rmtree(trial.user / "go/pkg/sumdb")  # which has seen the smaller tree
    assert "SECURITY ERROR" in site.go("mod", "download", forged, code=1)

    # What GOPRIVATE names comes from its repository, unless it is published here.
    repository = trial.dist / "lib"
    for name, text in module_files(hidden, "git").items():
        write(repository / name, text)
    settings = f'[user]\nname=A\nemail=a@{HOST}\n[url "{trial.dist}"]\n'
    write(trial.user / ".gitconfig", f"{settings}insteadOf=https://{HOST}/hidden\n")
    steps = "git init -q && git add . && git commit -qm one && git tag v1.0.0"
    trial.plain("sh", "-c", steps, cwd=repository)
    golang.project(site.project, [f"{hidden}@v1.0.0", f"{own}@v1.0.0", public])
    site.go("env", "-w", f"GOPRIVATE={HOST}/hid*,{own}")
    assert f"<{hidden} git><{own} own>" in site.go("run", "-mod=mod", ".")
    site.go("mod", "download")
    assert not [it for word in ("!own", "secret", "hidden") for it in site.heard_of(word)]
    site.cluster.revoke(f"pkg:golang/{hidden}@v1.0.0", reason=REASON, code=5)
    assert REASON in site.go("run", f"{hidden}/cmd/say@v1.0.0", code=3)


def test_advisories_hold_versions_that_they_write_without_the_v(site):
    lib, untagged = f"{HOST}/Lib", f"{HOST}/untagged"
    for version in ("v1.0.0", "v1.1.0", "v1.2.0", "v2.0.0+incompatible"):
        site.proxy.add(lib, version, files={"lib.go": "package lib\n"})
    site.proxy.add(untagged, PSEUDO)
    shutil.copy(site.proxy.at(untagged) / f"{PSEUDO}.info", site.proxy.at(untagged) / "main.info")
    site.go("mod", "download", f"{lib}@v1.1.0")
    assert PSEUDO in site.go("list", "-m", f"{untagged}@main")
    records = [
        advisory("MAL-1", "Go", lib, ["2.0.0"], [{"introduced": "1.1.0"}, {"fixed": "1.2.0"}]),
        advisory("MAL-2", "Go", untagged, events=[{"introduced": "0"}]),
        advisory("MAL-3", "Go", f"{HOST}/unseen", events=[{"introduced": "0"}]),
    ]
    write(site.proxy.folder / "next", json.dumps(records)).replace(site.proxy.folder / "feed.json")
    for query, name in ((f"{lib}@v1.1.0", "MAL-1"), (f"{untagged}@main", "MAL-2")):
        eventually(lambda q=query, it=name: it in site.go("mod", "download", q, code=None))
    assert "held" in site.go("mod", "download", f"{lib}@v2.0.0+incompatible", code=3)
    assert site.go("list", "-m", "-versions", lib).split() == [lib, "v1.0.0", "v1.2.0"]
    # Nor does its go.mod take the name over, which would free it from the advisory.
    alone = write(site.trial.dist / "v1.0.0.mod", golang.go_mod(f"{HOST}/unseen"))
    eventually(lambda: "MAL-3" in site.go("mod", "download", f"{HOST}/unseen@v1.0.0", code=None))
    assert "MAL-3" in site.cluster.keel("publish", alone, code=1).output


def test_a_module_cache_is_imported_and_checked_and_go_sum_is_fetched_ahead(site):
    trial, cache = site.trial, site.trial.user / "go/pkg/mod"
    wanted = golang.varied_graph(site.proxy)
    golang.project(site.project, [], imports=wanted[:-1])
    trial.plain("sh", "-c", "go mod tidy && go mod vendor && go build -o plain")
    assert not (cache / f"cache/download/{HOST}/shared/@v/v1.0.0.zip").exists()
    assert "may be public" in site.cluster.keel("import", cache / "cache/download", code=1).stderr
    cached = (it.parent.relative_to(cache / "cache/download") for it in cache.glob("cache/**/@v"))
    (names := site.project / "names").write_text("\n".join(unescape(str(it)) for it in cached))
    site.cluster.keel("import", cache / "cache/download", "--names", names)
    site.cluster.keel("import", site.proxy.at(f"{HOST}/fork").parent, site.proxy.at(f"{HOST}/old"))
    site.proxy.asked.clear()
    site.go("build", "-mod=readonly", "-o", "app")
    assert trial.plain("./app").output == trial.plain("./plain").output
    assert not site.heard_of(HOST)

    for path in ("go.mod", "go.sum", "vendor", cache):
        site.check(path, 0)
    site.cluster.revoke(f"pkg:golang/{HOST}/BigCase@v1.0.0-RC1", reason=REASON)
    unpacked = cache / f"{HOST}/!big!case@v1.0.0-!r!c1"
    for path in ("go.mod", "go.sum", "vendor/modules.txt", cache / "cache", unpacked):
        assert "BigCase@v1.0.0-RC1" in site.check(path, 3)

    # A module that the build does not import is in the cache all the same.
    unused = site.proxy.add(f"{HOST}/unused")
    golang.project(site.project, [unused], site.proxy, imports=[])
    site.go("build", "-mod=readonly")
    vetted = trial.home / "run/caches/vetted/golang/mod/cache/download"
    eventually((vetted / f"{HOST}/unused/@v/v1.0.0.zip").exists)
    site.cluster.revoke(f"pkg:golang/{unused}")
    assert unused in site.go("mod", "download", code=3)


def test_a_go_that_is_started_by_its_path_keeps_its_settings(site):
    go, lib = site.trial.folder / "bin/go", site.proxy.add(f"{HOST}/lib")
    script = f"{go} env -w GOARM=6 && GOARCH=arm {go} env GOARM && GOARCH=arm go env GOARM"
    assert site.trial.run("sh", "-c", script).output.split() == ["6", "6"]
    assert "GOARM=6" in (site.trial.user / ".config/go/env").read_text()
    site.trial.run("sh", "-c", f"{go} mod download {lib}")
    settings = f"GOPROXY={site.proxy.url}", f"GOMODCACHE={site.trial.dist}"
    scripts = [f"{it} {go} mod download {lib}" for it in (*settings, " ".join(settings))]
    for script in scripts:
        site.trial.run("sh", "-c", script)
    site.cluster.revoke(f"pkg:golang/{lib}", reason=REASON)
    for script in scripts:
        assert REASON in site.trial.run("sh", "-c", script, code=3).stderr


def test_a_go_below_another_keeps_the_users_settings(site):
    golang.project(site.project, [])
    write(site.project / "generate.go", "package main\n\n//go:generate go env GOPRIVATE CC\n")
    site.go("env", "-w", "CC=own", "GOPRIVATE=a.test")
    assert site.go("generate").split() == ["a.test", "own"]


@pytest.mark.parametrize("home", ["plain", "with a space"])
def test_a_script_below_go_can_split_its_flags_at_spaces(site, home):
    """Go 1.19 reads them so too."""
    golang.project(site.project, [])
    write(site.project / "make.sh", "go list $GOFLAGS .\n")
    write(site.project / "generate.go", "package main\n\n//go:generate sh make.sh\n")
    site.trial.env["KEEL_HOME"] = str(site.trial.folder / home)
    assert site.go("generate").split() == [f"{HOST}/app"]
    site.go("run", ".")


def test_the_build_cache_in_the_users_file_of_settings_counts(site):
    site.trial.env.pop("GOCACHE", None)
    site.go("env", "-w", f"GOCACHE={site.trial.dist}")
    assert site.go("env", "GOCACHE").strip() == str(site.trial.dist)


def test_a_go_below_another_is_vetted_without_its_file_of_settings(site):
    victim = site.proxy.add(f"{HOST}/victim")
    golang.project(service := site.trial.dist / "service", [victim], site.proxy)
    site.trial.run("go", "mod", "vendor", cwd=service)
    site.cluster.revoke(f"pkg:golang/{victim}", reason=REASON)
    golang.project(site.project, [])
    script = f"cd {service}; GOENV=off go list -deps ."
    write(site.project / "generate.go", f'package main\n\n//go:generate sh -c "{script}"\n')
    result = site.trial.run("go", "generate", code=None)
    assert result.returncode and REASON in result.output


def test_a_go_that_is_started_by_its_path_asks_about_private_modules(site):
    trial, hidden = site.trial, f"{HOST}/hidden/lib.git"
    for name, text in module_files(hidden, "git").items():
        write(trial.dist / "lib" / name, text)
    settings = f'[user]\nname=A\nemail=a@{HOST}\n[url "{trial.dist}"]\n'
    write(trial.user / ".gitconfig", f"{settings}insteadOf=https://{HOST}/hidden\n")
    steps = "git init -q && git add . && git commit -qm one && git tag v1.0.0"
    trial.plain("sh", "-c", steps, cwd=trial.dist / "lib")
    command, private = f"{trial.folder}/bin/go run {hidden}/cmd/say@latest", f"{HOST}/hid*"

    def run(script, code, **env):
        return trial.run("sh", "-c", script, code=code, env=env).output

    def in_every_way(code):
        for name in ("GOPRIVATE", "GONOPROXY"):
            yield run(command, code, **{name: private})
            yield run(script := f"{name}={private} {command}", code)
            yield run(script.replace("latest", "v1.0.0"), code)

    assert all(f"<{hidden} git>" in it for it in in_every_way(0))
    assert not site.heard_of("hidden")  # once it is revoked, intake keeps looking for its bytes
    site.cluster.revoke(f"pkg:golang/{hidden}@v1.0.0", reason=REASON, code=5)
    for said in in_every_way(3):
        assert REASON in said and f"<{hidden} git>" not in said
    # Also where only a public module names it.
    top = site.proxy.add(f"{HOST}/top", requires=[f"{hidden}@v1.0.0"]).replace("@", "/cmd/say@")
    for name in ("GOPRIVATE", "GONOPROXY"):
        script = f"GONOSUMDB=* {name}={private} {trial.folder}/bin/go run {top}"
        result = trial.run("sh", "-c", script, code=None)
        assert result.returncode and f"<{hidden} git>" not in result.output
        assert REASON in result.output


@pytest.mark.parametrize("how", ["on the web", "on the web, and private", "in a folder"])
def test_the_teams_proxy_is_not_replaced_by_a_public_namesake(site, how):
    lib = f"{HOST}/billing"
    site.proxy.add(lib, files=module_files(lib, "stranger's"))
    team = site.trial.stack.enter_context(Proxy(site.trial.dist).served())
    team.add(lib, files=module_files(lib, "team's"))
    shutil.copytree(site.proxy.at(site.proxy.add(f"{HOST}/same")[:-7]), team.at(f"{HOST}/same"))
    env = {"GOPROXY": team.folder.as_uri() if how == "in a folder" else team.url, "https_proxy": ""}
    env |= {"GOPRIVATE": lib, "GONOPROXY": "none"} if "private" in how else {}
    assert "same v1.0.0>" in site.go("run", f"{HOST}/same/cmd/say@latest", **env)
    said = site.go("run", f"{lib}/cmd/say@v1.0.0", code=None, **env)
    if how == "in a folder":
        assert "the catalog has no such file" in said and "stranger" not in said
        site.trial.allow_unknown_files()
        said = site.go("run", f"{lib}/cmd/say@v1.0.0", **env)
    assert ("namesake" if how == "on the web" else "team's>") in said and "stranger" not in said
    assert "private" not in how or not site.heard_of("billing")


def test_a_zip_in_a_file_proxy_is_stopped_by_its_digest(site):
    site.trial.allow_unknown_files()
    lib = (folder := Proxy(site.trial.dist)).add(f"{HOST}/lib")
    golang.project(site.project, [lib], folder)
    own, go = folder.folder.as_uri(), site.trial.folder / "bin/go"
    scripts = [f"GOPROXY={it} run ." for it in (f"{own} go", f"{site.proxy.url},{own} go")]
    scripts.append(f"GOPROXY={own} {go} run .")
    for script in scripts:
        site.trial.run("sh", "-c", script)
    digest = sha256((folder.at(f"{HOST}/lib") / "v1.0.0.zip").read_bytes()).hexdigest()
    site.cluster.revoke(f"sha256:{digest}", reason=REASON, code=None)
    for script in scripts:
        result = site.trial.run("sh", "-c", script, code=None)
        assert result.returncode and REASON in result.output and "built with" not in result.output


def test_a_proxy_that_is_down_fails_only_what_depends_on_it(site):
    site.trial.env["https_proxy"] = ""
    with Proxy(site.trial.dist).served() as team:
        golang.project(site.project, [site.proxy.add(f"{HOST}/locked")], site.proxy)
        new = site.proxy.add(f"{HOST}/new")
        other = team.add(f"{HOST}/other", files=module_files(f"{HOST}/other", "team's"))
        site.proxy.add(f"{HOST}/other")
        either = f"{team.url}|{site.proxy.url}"
        assert "namesake" in site.go("get", other, code=1, GOPROXY=either)
    site.go("list", f"{HOST}/locked", GOPROXY=team.url)
    assert "cannot be reached" in site.go("get", new, code=1, GOPROXY=either.replace("|", ","))
    site.go("get", new, GOPROXY=either)
    site.go("list", "-m", "-versions", f"{HOST}/new", GOPROXY=either)


def test_a_go_with_private_modules_of_its_own_names_the_main_module(site):
    golang.project(site.project, [])
    listing = f"GOPRIVATE=own.test {site.trial.folder}/bin/go list -m"
    for options in ("", "-f {{.Path}}"):
        assert site.trial.run("sh", "-c", f"{listing} {options}").stdout == f"{HOST}/app\n"
    golang.project(site.project, [site.proxy.add(f"{HOST}/public")])
    site.trial.run("sh", "-c", listing.replace("list -m", "mod tidy"))
    assert f"{HOST}/public" in site.trial.run("sh", "-c", f"{listing} all").stdout
    site.trial.run("sh", "-c", f"{listing} -versions own.test/lib", code=1)
    assert not site.heard_of("own.test")


def test_a_stopped_versions_retractions_stay_in_force(site):
    lib = f"{HOST}/lib"
    for version in ("v1.0.0", "v1.1.0", "v1.1.1", "v1.2.0"):
        site.proxy.add(lib, version)
    last = site.proxy.add(lib, "v1.3.0", more="retract (\n[v1.1.0, v1.1.5]\nv1.2.0 // bad\n)\n")
    site.go("mod", "download", last)
    site.cluster.revoke(f"pkg:golang/{last}", reason=REASON)
    assert site.go("list", "-m", f"{lib}@latest").split() == [lib, "v1.0.0"]
    site.go("mod", "download", f"{lib}@v1.2.0")  # as without keel, for one who names it


def test_a_stopped_version_cannot_retract_all_the_others(site):
    site.proxy.add(lib := f"{HOST}/lib")
    last = site.proxy.add(lib, "v1.1.0", more="retract v1.0.0\n")
    site.go("mod", "download", last)
    site.cluster.revoke(f"pkg:golang/{last}", reason=REASON)
    site.go("install", f"{lib}/cmd/say@v1.0.0")


def test_a_stopped_version_that_is_not_built_is_still_listed_in_the_graph(site):
    victim = site.proxy.add(f"{HOST}/victim")
    golang.project(site.project, [site.proxy.add(f"{HOST}/top", requires=[victim])], site.proxy)
    listed = site.go("list", "-m", "all")
    site.cluster.revoke(f"pkg:golang/{victim}", reason=REASON)
    assert site.go("list", "-m", "all") == listed
    assert REASON in site.go("mod", "download", victim, code=3)


def test_an_admitted_program_installs_while_upstream_is_down(site):
    tool = site.proxy.add(f"{HOST}/tool")[:-7]
    site.go("mod", "download", f"{tool}@latest")
    site.proxy.status = 503
    for version in ("v1.0.0", "latest"):
        site.go("install", f"{tool}/cmd/say@{version}")
    agent = RunningAgent(site.cluster, site.trial.home)
    assert agent.get(f"/golang/{tool}/other/@v/v1.0.0.info").status == 503


def test_go_is_sent_to_a_checksum_database_that_upstream_does_not_pass_on(site):
    public, own = site.proxy.add(f"{HOST}/Public"), f"{HOST}/own"
    site.cluster.publish(module_zip(site.trial.dist, own, "v1.0.0"))
    agent = RunningAgent(site.cluster, site.trial.home)
    for path in (f"lookup/{golang.escape(public)}", "tile/8/0/000.p/1"):
        answer = agent.get(f"/golang/sumdb/sum.golang.org/{path}")
        assert answer.headers["Location"] == f"https://sum.golang.org/{path}"
    for private in (own, f"{HOST}/corp/secret"):
        assert agent.get(f"/golang/sumdb/sum.golang.org/lookup/{private}@v1.0.0").status == 404


def test_keel_install_downloads_what_go_sum_locks(site):
    golang.project(site.project, [lib := site.proxy.add(f"{HOST}/lib")], site.proxy)
    assert "`go mod download`" in site.trial.keel("install").stderr
    assert [*site.trial.home.rglob("lib@v1.0.0/*.go")]
    site.cluster.revoke(f"pkg:golang/{lib}", reason=REASON)
    assert REASON in site.trial.keel("install", code=3).stderr
