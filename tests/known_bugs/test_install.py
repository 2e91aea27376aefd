"""Open bugs of `keel install`."""

import shutil

import pytest

from tests.install.test_pnpm_builds import app, installer, site, with_script
from tests.support.known_bugs import expect_fixed

__all__ = ["app", "installer", "site"]


@pytest.mark.known_bug("install-script-meets-unrecorded-output")
def test_a_hidden_folder_that_a_script_made_under_pnpm_is_not_in_the_way(site, app):
    """After pnpm's own install, `keel install` fails with the script's "File exists"."""
    with_script(site, app, "mkdir ../.generated")

    def pnpm(**options):
        return app.plain("pnpm", "install", "--frozen-lockfile", **options)

    def keel(**options):
        return app.keel("install", **options)

    def after(first, second, **options):
        shutil.rmtree(app.project / "node_modules", ignore_errors=True)
        first()
        return second(**options)

    after(pnpm, pnpm)
    result = after(pnpm, keel, code=None)
    after(keel, keel)  # last, so that keel had no record of this tree before
    expect_fixed(result.returncode == 0, result.output)
