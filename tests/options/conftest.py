import socket

import pytest

from tests.support.cluster import KEEL, clean_environment, run


@pytest.fixture
def keel(tmp_path):
    """The command on a machine with no configuration, whose home is `tmp_path`."""
    machine = {name: value for name, value in clean_environment().items() if name[:4] != "XDG_"}

    def keel(*words, env=None, **options):
        variables = machine | {"HOME": str(tmp_path)} | (env or {})
        return run([*KEEL, *words], env=variables, cwd=tmp_path, **options)

    return keel


@pytest.fixture
def silent_port():
    """Gives ports that take connections and never answer."""
    servers = []

    def listen():
        servers.append(socket.create_server(("127.0.0.1", 0), backlog=512))
        return servers[-1].getsockname()[1]

    yield listen
    for server in servers:
        server.close()
