"""Open bugs of long lists and slow links."""

from random import Random
from subprocess import TimeoutExpired

import pytest

from keelmirror.wire import frames
from tests.support.crowd import crowd_before
from tests.support.known_bugs import expect_fixed
from tests.support.liar import _stream
from tests.support.packages import wheel
from tests.support.slow_link import slow_link

M = "mirror-0"


def fetch(cluster, home, seconds, **options):
    words = "fetch", "pkg:pypi/lib@1.0", "--to", home, "--timeout", seconds
    return cluster.keel(*words, home=f"home-{home}", code=None, **options)


@pytest.mark.known_bug("limits-large-lists-get-no-clear-refusal")
def test_the_log_answers_a_long_list_or_names_its_limit(make_cluster, tmp_path):
    cluster, listed = make_cluster(mirrors=1), tmp_path / "list"

    def log(count, **options):
        listed.write_text("".join(f"pkg:pypi/p{it}@1.0\n" for it in range(count)))
        return cluster.keel("log", "--from", listed, **options)

    log(2000)
    said = log(2001, code=None)
    expect_fixed(not said.returncode or "2,000" in said.stderr, said.output)


@pytest.mark.known_bug("client-small-files-on-slow-link-are-refused")
def test_a_fetch_waits_while_a_small_file_is_arriving_at_its_mirror(make_cluster, tmp_path):
    """The file takes 25 s to get there. The mirror passes on nothing of it until then."""
    cluster = make_cluster(mirrors=1)
    with slow_link(cluster.url("authority-0")) as link:
        cluster.detour(M, {"authority-0": link.url})
        link.rate_of_each = 30_000
        cluster.publish(wheel(tmp_path, "lib", files={"data": Random(1).randbytes(660_000).hex()}))
        said = fetch(cluster, "slow", 8)
        link.rate_of_each = 1 << 30
        assert not fetch(cluster, "fast", 120).returncode
    expect_fixed(not said.returncode, said.output)


async def dribbles(liar, request, body):
    return await _stream(request, bytes([frames.HEAD]) + (1 << 20).to_bytes(4), b"x" * 400, 0.05)


@pytest.mark.known_bug("client-slow-mirrors-use-up-timeout")
def test_mirrors_that_send_endless_answers_slowly_hide_no_good_one(make_cluster, tmp_path):
    """Each sends 8 kB a second. At 50 bytes a second, the good one is found in about 23 s."""
    cluster = make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "lib"))
    with crowd_before(cluster, M, 119) as crowd, slow_link(cluster.url(M)) as good:
        crowd.behave(dribbles)
        mirrors = {"KEEL_MIRRORS": ",".join([*crowd.urls, good.url])}
        try:
            said = fetch(cluster, "hidden", 30, env=mirrors, timeout=45)
        except TimeoutExpired:
            expect_fixed(False, "it has not ended in 45 s")
    expect_fixed(not said.returncode, said.output)
