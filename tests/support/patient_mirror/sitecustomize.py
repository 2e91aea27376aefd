"""Python imports this at start-up. The mirror then takes no busy peer for a frozen one."""

from keelmirror.mirror.fill import misses, peer_health

peer_health.QUIET_SECONDS = misses.PATIENCE = 600
