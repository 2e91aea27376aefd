"""The agent as `control.ensure` starts it: in the background, on a socket that already listens."""

import gc
import os
import select
import socket
import sys
from importlib import import_module
from pathlib import Path

from keelmirror.agent.base import ca
from keelmirror.agent.base.control import Agent, Folder
from keelmirror.errors import KeelError
from keelmirror.gate.below import stand_aside


def detached(
    home: str, asked_port: str, descriptor: str, settings: str, connections: str, dormant: str = "0"
) -> None:
    stand_aside()
    folder = Folder(Path(home))
    with folder.claimed() as lock, socket.socket(fileno=int(descriptor)) as listener:
        agent = Agent(os.getpid(), listener.getsockname()[1], int(asked_port), settings)
        private = folder.listen()
        if int(dormant):
            folder.announce(agent._replace(dormant=True))
            while not select.select([listener, private], [], [], 0.5)[0]:
                if not os.fstat(lock).st_nlink:  # its home is erased
                    return
        # Announced before the slow imports, so that an installer can start up meanwhile.
        folder.announce(agent)
        gc.disable()  # imports make no garbage
        import msgspec

        from keelmirror.client.selection.early import connect_early
        from keelmirror.config import ClientConfig

        config = msgspec.json.decode(folder.settings.read_bytes(), type=ClientConfig)
        connect_early(int(connections), config, Path(home))
        import asyncio

        from keelmirror.node.process import run_until_signal
        from keelmirror.wire.mirror_pool import shake_hands_early

        async def load_and_serve() -> None:
            shaking = asyncio.create_task(shake_hands_early(config.ca))
            await asyncio.to_thread(import_module, "keelmirror.agent.main")
            shaking.cancel()
            from keelmirror.agent.main import serve

            gc.freeze()
            gc.enable()
            with open(0, "rb", closefd=False) as pipe:
                secret = ca.adopt(Path(home), pipe.read())
            settings = folder.settings.read_bytes()
            await serve(folder, lock, listener, private, agent, settings, secret)

        run_until_signal(load_and_serve())


def main(arguments: list[str]) -> int:
    try:
        detached(*arguments)
    except KeelError as error:
        print(error, file=sys.stderr, flush=True)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
