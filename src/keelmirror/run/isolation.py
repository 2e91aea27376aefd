"""`keel run --isolate`: namespaces in which the agent is the only way out, and the user's own
caches are not to be seen.

The launcher stays outside, where it can start another agent, and runs this file as a script.
"""

import ctypes
import fcntl
import os
import signal
import socket
import struct
import sys
import threading
import time
from contextlib import suppress

if __name__ == "__main__":  # without the rest of keelmirror, which is slow to find
    sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.dirname(__file__))))

from keelmirror.run import launcher
from keelmirror.run.hiding import Hider

_NEW_MOUNTS, _NEW_USERS, _NEW_NETWORK = 0x20000, 0x10000000, 0x40000000
_SET_INTERFACE_FLAGS, _LOOPBACK_UP = 0x8914, 0x49
_NETLINK_SOCK_DIAG = 4
_NOT_ALLOWED = (
    "keel: cannot isolate the command, since this machine does not allow user namespaces ({}).\n"
    "next: allow them, as Docker's defaults and Ubuntu's AppArmor rules do not, or drop --isolate"
)
_libc = ctypes.CDLL(None, use_errno=True)


def main(hidden: str, spared: str, *argv: str) -> int:
    """`hidden` lists folders as PATH does, and `spared` those inside them that stay."""
    hider = Hider()
    try:
        _unshare(_NEW_MOUNTS | _NEW_NETWORK)
        for folder in filter(os.path.isdir, hidden.split(os.pathsep)):
            hider.hide(folder, spared.split(os.pathsep))
        with socket.socket() as control:
            fcntl.ioctl(control, _SET_INTERFACE_FLAGS, struct.pack("16sH22x", b"lo", _LOOPBACK_UP))
        port = int(os.environ["KEEL_PROXY"].rpartition(":")[2])
        listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG)
        _unshare(_NEW_MOUNTS)  # from here, not even root can take those mounts away
    except OSError as error:
        sys.exit(_NOT_ALLOWED.format(error.strerror))
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    threading.Thread(target=_serve_agent, args=(listener, kernel), daemon=True).start()
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    try:
        return launcher.run(list(argv), "shim", launcher.start_elsewhere, concludes=False)
    finally:
        hider.close()


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _unshare(flags: int) -> None:
    user, group = os.geteuid(), os.getegid()
    _check(_libc.unshare(_NEW_USERS | flags))
    settings = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
    for name, text in settings.items():
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)


def _serve_agent(listener: socket.socket, kernel: socket.socket) -> None:
    """Give each agent its port in here, a way to ask whose connections those are, and a new
    socket whenever it must reach a server that the command has started.
    """
    while True:
        with suppress(OSError), socket.socket(socket.AF_UNIX) as agent:
            launcher.at_socket(os.environ["KEEL_HOME"], agent.connect, launcher.NAMESPACES)
            socket.send_fds(agent, [b"+"], [listener.fileno(), kernel.fileno()])
            while family := agent.recv(1):
                with socket.socket(family[0]) as new:
                    socket.send_fds(agent, [b"+"], [new.fileno()])
        time.sleep(0.1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
