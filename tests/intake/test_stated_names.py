"""An index or a page of links that is down stops only the names that `index-names` gives it."""

from pathlib import Path

import pytest

from tests.support.upstream import Said


@pytest.mark.parametrize("status", [504, 400])
@pytest.mark.parametrize("option", ["--extra-index-url", "--find-links"])
def test_other_projects_install(site, upstream, team, tmp_path, option, status):
    for name in (public := f"public{len(option)}{status}", own := f"acme-{len(option)}{status}"):
        upstream.add_python(name, "99")
    team.twists[".*"] = lambda _: Said(status)
    usual = Path(site.cluster.environment(site.cluster.home)["KEEL_CONFIG"]).read_text()
    names = f'index-names = {{ "{team.url}/simple" = ["acme-*"] }}\n'
    (config := tmp_path / "client.toml").write_text(names + usual)
    words = "--retries=0", f"--index-url={upstream.url}/simple", f"{option}={team.url}/simple/"
    env = {"KEEL_CONFIG": str(config)}
    assert [*site.python("pip", *words, public, env=env).glob("*.dist-info")]
    assert not [*site.python("pip", *words, own, env=env, code=None).glob("*.dist-info")]
