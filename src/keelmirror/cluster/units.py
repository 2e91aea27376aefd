"""The systemd unit of a node."""

from keelmirror.cluster.topology import Node

STATE = "/var/lib/keel"
MARKERS = "keel-markers"  # beside it, so that a copy of the data leaves them out

_UNIT = """\
[Unit]
Description=keel {node.role} {node.name}
Wants=network-online.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
User=keel
ExecStart="{program}" {node.role} --config /etc/keel/{node.name}/node.toml
Restart=always
RestartSec=1
KillMode=mixed
LimitNOFILE=1048576
UMask=0077
{data}
AmbientCapabilities={capabilities}
CapabilityBoundingSet={capabilities}
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=read-only
PrivateTmp=yes

[Install]
WantedBy=multi-user.target
"""


def unit(node: Node, program: str) -> str:
    port = int(node.listen.rpartition(":")[2] or node.port)
    data = [f'ReadWritePaths="{node.dir}"'] if node.dir else []
    folders = [] if node.dir else [f"keel/{node.name}"]
    if node.role == "authority":
        data.append(f"Environment=XDG_STATE_HOME=%S/{MARKERS}")
        folders.append(MARKERS)
    data += [f"StateDirectory={' '.join(folders)}"] if folders else []
    return _UNIT.format(
        node=node,
        program=program,
        data="\n".join(data),
        capabilities="CAP_NET_BIND_SERVICE" if port < 1024 else "",
    )
