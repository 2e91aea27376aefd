"""A mirror that does not serve yet lacks freshness, and not the files."""

import pytest
from aiohttp import web

from keelmirror.wire import messages
from keelmirror.wire.messages import Ask, decode
from tests.support.fetching import fetch


@pytest.mark.parametrize("target", ["pkg:npm/small@1.0.0", "pkg:npm/large@1.0.0"])
@pytest.mark.parametrize(("text", "code"), [(messages.CATCHING_UP, 4), ("out of resources", 6)])
def test_a_machine_with_a_fresh_beat_is_told_the_cause(
    shared_cluster, published, liar, tmp_path, target, text, code
):
    async def sends_no_files(liar, request, body):
        is_small = "small" in target and request.path == messages.FETCH
        if request.path.startswith(messages.BLOB) or (is_small and decode(body, Ask).files):
            return web.Response(status=503, text=text)
        return None

    fetch(shared_cluster, [liar.url], ["pkg:npm/small@1.1.0"], tmp_path)
    liar.lie = sends_no_files
    result = fetch(shared_cluster, [liar.url], [target], tmp_path, code=code, timeout=3)
    assert text in result.json["message"]
