"""For tests of operators' commands: installs that go on meanwhile, and must all succeed."""

import shutil
import threading
from contextlib import contextmanager
from itertools import count

from tests.support.cluster import eventually
from tests.support.packages import wheel

_serial = count()


@contextmanager
def installing(cluster, fresh_machines=True):
    """Installs from fresh machines and a used one, all with the configuration of this moment."""
    file = wheel(cluster.base / "dist", f"steady{next(_serial)}")
    target = cluster.publish(file)["files"][0]["package"]
    config = shutil.copy(cluster.client_file, cluster.base / "earlier.toml")
    results, ended = [], threading.Event()

    def install():
        while not ended.is_set():
            out = cluster.base / f"install-{next(_serial)}"
            home = out.name + "-home" if fresh_machines and len(results) % 2 else "used"
            result = cluster.keel("fetch", target, "--to", out, config=config, home=home, code=None)
            results.append(result.stderr if result.returncode else (out / file.name).read_bytes())

    thread = threading.Thread(target=install)
    thread.start()
    try:
        eventually(lambda: results)
        yield
        so_far = len(results)
        eventually(lambda: len(results) > so_far + 2, 120)
    finally:
        ended.set()
        thread.join()
    assert set(results) == {file.read_bytes()}, [it for it in results if isinstance(it, str)]


def admin(cluster, *words, **options):
    return cluster.keel("admin", *words, "--dir", cluster.folder, **options)


def token(cluster, *words, **options):
    return cluster.keel("token", *words, "--dir", cluster.folder, **options)


def write_and_install(cluster, **options):
    """Shows that the authority saves and signs, and that its beats reach a client."""
    published = cluster.publish(wheel(cluster.base / "dist", f"probe{next(_serial)}"))
    cluster.keel("fetch", published["files"][0]["package"], "--to", "out", **options)
