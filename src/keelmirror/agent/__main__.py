"""The agent as `control.ensure` starts it: in the background, on a socket that already listens."""

import gc
import os
import select
import socket
import sys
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
        from keelmirror.agent.main import serve
        from keelmirror.node.process import run_until_signal

        gc.freeze()
        gc.enable()
        with open(0, "rb", closefd=False) as pipe:
            handed = pipe.read()
        secret = ca.adopt(Path(home), handed)
        run_until_signal(
            serve(folder, lock, listener, private, agent, folder.settings.read_bytes(), secret)
        )


def main(arguments: list[str]) -> int:
    try:
        detached(*arguments)
    except KeelError as error:
        print(error, file=sys.stderr, flush=True)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
