"""`keel who --installed` names machines that no tree or download of their own gives away."""

from concurrent.futures import ThreadPoolExecutor

from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_failures import WAITS
from tests.support.cluster import eventually
from tests.support.installing import lock
from tests.support.nodes import Js
from tests.support.operating import token
from tests.support.packages import npm_tarball, wheel
from tests.support.reports import answer, install, places

__all__ = ["it", "running", "upstream"]


def await_listed(cluster, target, machine, rows="installs"):
    eventually(lambda: machine in dict(places(cluster, target, rows=rows)))


def test_a_machine_that_has_built_with_a_cached_package_is_named(it):
    it.publish(wheel(it.dist, it.name))
    it.lock_project(requires=[it.name])
    it.run("uv", "sync", env={"KEEL_MACHINE": "first"})  # so that its downloads leave no gap
    for machine in ("first", "second"):
        it.plain("rm", "-rf", it.venv)
        it.keel("install", env={"KEEL_MACHINE": machine})
        assert f"{it.name}-1.0" in it.had("app")
    it.keel("agent", "--stop")
    await_listed(it.cluster, f"pkg:pypi/{it.name}", "second")


def test_a_machine_whose_install_has_run_a_script_before_the_stop_is_named(trial):
    js, name = Js(trial, "npm"), trial.name
    script = {"scripts": {"postinstall": f'cd "$INIT_CWD"; {WAITS}'}}
    trial.publish(npm_tarball(trial.dist, name, fields=script))
    js.manifest({name: "1.0.0"}, allowScripts={name: True})
    (go := trial.project / "go").touch()
    trial.run("npm", "install")
    trial.plain("rm", "-r", "go", "started", "node_modules")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(trial.run, "npm", "ci", env={"KEEL_MACHINE": "victim"}, code=None)
        try:
            eventually((trial.project / "started").exists, 240)
            trial.cluster.revoke(target := f"pkg:npm/{name}@1.0.0", "--wait")
        finally:
            go.touch()
        job.result()
    trial.keel("agent", "--stop")
    await_listed(trial.cluster, target, "victim")
    await_listed(trial.cluster, target, "victim", rows="refused")


def test_a_download_is_a_gap_although_another_machine_of_that_name_has_reported(
    make_cluster, tmp_path
):
    cluster, target = make_cluster(mirrors=1), "pkg:npm/lib@1.0.0"
    cluster.publish(tarball := npm_tarball(tmp_path / "dist", "lib"))
    install(cluster, lock(tmp_path / "app", tarball), "ubuntu", "--no-agent")
    await_listed(cluster, target, "ubuntu")
    eventually(lambda: answer(cluster, target)["complete"])
    token(cluster, "issue", "other", "--out", config := tmp_path / "other.toml")
    other = {"config": config, "home": "other", "env": {"KEEL_MACHINE": "ubuntu"}}
    cluster.keel("fetch", target, "--to", "out", **other)
    eventually(lambda: answer(cluster, target)["unreported"] == ["ubuntu"])
