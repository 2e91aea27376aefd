"""A deployed cluster with a relay on every link, for the scripts `promise-*`."""

import contextlib

from lib.world import World


@contextlib.contextmanager
def world(lab, max_age, **shape):
    """Its markers are in the script's own folder."""
    made = World(lab, max_age, lambda **_: None, **shape)
    try:
        yield made
    finally:
        for client in made.clients:
            client.stop_agent()
        made.close()
