"""Runs the corpus's replica, which must not go looking for the bytes of files that nobody uses."""

import asyncio
import sys
from pathlib import Path
from unittest import mock

from keelmirror.authority.main import main
from keelmirror.authority.serving.inventory import BlobInventory
from keelmirror.config import load_node_config
from keelmirror.node.server import run_node

if __name__ == "__main__":
    with mock.patch.object(BlobInventory, "run", lambda *_: asyncio.Event().wait()):
        run_node(load_node_config(Path(sys.argv[-1])), "authority", main)
