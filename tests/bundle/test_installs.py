"""A share of the tests of `keel install`, through the self-contained client that machines get."""

import pytest

from bench import js_trees, python_trees, trees
from tests.install import test_build_hooks, test_failures, test_js_scripts, test_random_projects
from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_js_trees import app, installer, site
from tests.support.cluster import run
from tests.support.paths import Trial
from tests.support.python_projects import PythonProject

__all__ = ["app", "installer", "it", "running", "site", "upstream"]
pytestmark = pytest.mark.xdist_group("bundle")


@pytest.fixture(scope="module", autouse=True)
def _through_the_client(archive, tmp_path_factory):
    run(["tar", "-xzf", archive], cwd=(folder := tmp_path_factory.mktemp("client")))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Trial, "program", program := (str(folder / "keel/keel"),))
        for module in (trees, js_trees, python_trees):
            patch.setattr(module, "KEEL", program)
        yield


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_install_scripts(site, app, installer):
    test_js_scripts.test_random_scripts_see_and_leave_what_they_do_under_the_installer(
        site, app, installer, 0
    )


def test_a_project_of_uv(site, tmp_path):
    with (project := PythonProject(site.cluster, tmp_path)).stack:
        test_random_projects.test_a_project_of_uv(site, project, 0)


def test_builds_as_uvs(it, upstream):
    test_build_hooks.test_the_tree_is_uvs_and_uv_finds_nothing_to_do(it, upstream)


def test_builds_as_pips(it, upstream):
    test_build_hooks.test_the_tree_is_pips(it, upstream)


def test_a_build_that_fails(it):
    test_failures.test_a_build_that_fails_leaves_the_environment_as_it_was(it, "uv")
