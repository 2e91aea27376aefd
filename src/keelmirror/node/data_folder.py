"""Which cluster a node's data folder belongs to."""

from contextlib import suppress
from pathlib import Path

from keelmirror.config import NodeConfig
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import Damaged, KeelError
from keelmirror.verify.roots import Root

FORMAT = 1


def _path(config: NodeConfig) -> Path:
    return Path(config.dir) / "cluster"


def _cluster(config: NodeConfig) -> bytes:
    return Root(config.root.encode()).cluster.encode()


def foreign(config: NodeConfig) -> KeelError:
    return KeelError(
        f"{config.dir} has the data of another cluster than {config.name}'s node.toml names:"
        " move it away, or use that cluster's node.toml"
    )


def is_labelled(config: NodeConfig) -> bool:
    """Raises if the label is another cluster's. Releases up to 0.3 wrote none."""
    with suppress(FileNotFoundError, Damaged):
        if unseal(FORMAT, _path(config).read_bytes(), _path(config)) != _cluster(config):
            raise foreign(config)
        return True
    return False


def label(config: NodeConfig) -> None:
    replace_file(_path(config), seal(FORMAT, _cluster(config)))
