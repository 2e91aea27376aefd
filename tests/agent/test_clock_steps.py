"""An agent outlives corrections of its machine's wall clock."""

import time
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from cryptography import x509

from keelmirror.agent.base import ca
from keelmirror.agent.gate import leftovers


@pytest.mark.parametrize("host", ["pypi.org", "registry.example"])
def test_its_certificates_hold_at_any_date(host):
    pem = ca.create()
    for each in map(x509.load_pem_x509_certificate, (pem, ca.certificate(pem, host))):
        assert each.not_valid_before_utc < datetime(1970, 1, 2, tzinfo=UTC)
        assert each.not_valid_after_utc > datetime(2150, 1, 1, tzinfo=UTC)


@pytest.mark.parametrize("step", [-3600, 3600])
def test_a_step_hides_nothing_that_came_after_a_command_began(tmp_path, monkeypatch, step):
    wall, asked = 1e9, []
    clocks = SimpleNamespace(time=lambda: wall, monotonic=time.monotonic)
    toolchain = SimpleNamespace(arrivals=lambda call, since: asked.append(since(tmp_path)) or [])
    monkeypatch.setattr(leftovers, "time", clocks)
    monkeypatch.setattr(leftovers, "TOOLCHAINS", {"any": toolchain})
    script = SimpleNamespace(installer=None, call="any", since=wall, began=time.monotonic())
    wall += step
    leftovers.left_by(script)
    assert asked[0] <= min(1e9, wall)
