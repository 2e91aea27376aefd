"""The tests trust one unrelated CA in place of the machine's.

They stay on loopback, and reading the machine's takes a fifth of a node's start.
"""

import os
from pathlib import Path

_VARIABLES = "SSL_CERT_FILE", "SSL_CERT_DIR", "NODE_EXTRA_CA_CERTS", "PIP_CERT"
_MACHINES = {name: os.environ[name] for name in _VARIABLES if name in os.environ}


def replace_public_cas():
    for name in _MACHINES:
        del os.environ[name]
    os.environ["SSL_CERT_FILE"] = str(Path(__file__).with_name("unrelated_ca.crt"))


def with_public_cas(env):
    """For a command that asks a real registry."""
    return {name: value for name, value in env.items() if name not in _VARIABLES} | _MACHINES
