"""A view for another thread costs what has changed, and not the whole catalog."""

from keelmirror.catalog.backlog import DIRECT_ROWS, Backlog
from keelmirror.catalog.view import View
from keelmirror.wire.writes import Publish
from tests.support.authority import upload
from tests.support.plans import Offline


def test_it_reads_only_the_versions_since_the_last_view(tmp_path, monkeypatch):
    def advance(backlog, version, rows=(), real=Backlog.advance):
        read.extend([version] * bool(rows))
        return real(backlog, version, rows)

    offline, read = Offline(tmp_path), []
    for name in "abc":
        offline.write(*(Publish(upload(name, str(n)).entry) for n in range(DIRECT_ROWS + 1)))
    monkeypatch.setattr(Backlog, "advance", advance)
    with offline.catalog.private_view() as view:
        assert read == [view.version]
        whole = View(view._txn, view._tables)
        assert (view.top[1], view.backlog) == (whole.top[1], whole.backlog)
