"""A child of the agent that shuts the caches once the agent has died, or has fallen silent.

It is run as a script, and imports nothing of keelmirror.
"""

import os
import select
import sys


def main(shut_target: str, *links: str) -> None:
    """Each line of input has the seconds for which the agent vouches for the caches."""
    seconds = None
    while True:
        lines = None
        if select.select([0], [], [], seconds)[0] and (lines := os.read(0, 1 << 16).split()):
            seconds = float(lines[-1])
            continue
        for link in filter(os.path.islink, links):
            os.symlink(shut_target, staged := f"{link}.{os.urandom(8).hex()}")
            os.replace(staged, link)
        if lines is not None:  # the end of the pipe
            return
        seconds = None


if __name__ == "__main__":
    main(*sys.argv[1:])
