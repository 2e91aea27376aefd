"""Connecting to the likely mirror while a command still imports the code that will talk to it."""

import threading
from contextlib import suppress
from pathlib import Path

from keelmirror.config import ClientConfig, config_path, home_path, load_client_config
from keelmirror.errors import KeelError
from keelmirror.wire.early import connect

MOST_CONNECTIONS = 16


def connect_for_install(*, is_fresh: bool) -> None:
    """A machine with no store has everything to download."""
    connect_early(MOST_CONNECTIONS if is_fresh else 1)


def connect_early(most: int, config: ClientConfig | None = None, home: Path | None = None) -> None:
    """No request is sent. Whatever goes wrong, the client meets it again and reports it."""
    with suppress(KeelError, OSError):
        config = config or load_client_config(config_path())
        mirrors = config.mirrors
        if mirrors[0].name and not config.keep_order:
            from keelmirror.client.selection.endpoints import (
                machine_name,
                remembered_region,
                spread,
            )

            region = config.region or remembered_region(home := home or home_path(), mirrors)
            if not region and len({peer.region for peer in mirrors}) > 1:
                return  # it has yet to find the nearest region
            mirrors = tuple(spread(mirrors, f"{machine_name()} {home or home_path()}", region))
        threading.Thread(target=connect, args=(mirrors[0].url, most), daemon=True).start()
