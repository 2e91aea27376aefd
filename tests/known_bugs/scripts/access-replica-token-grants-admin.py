"""Holds if a replica's token cannot make a token that may do everything.

The threat model says that a replica can grant short-lived tokens "once a provider is set", and
that sign-in "can give no scope admin". Today the leader saves whatever grant a `SignIn` carries:
with no provider set, with the scope admin, and with no expiry. That token then revokes, which is
for good.
Control: the same write is refused to the token of a mirror.
"""

from lib.access_kit import ask, in_product, node_file, token_in
from lib.product import Cluster, Lab, require, run_check, wheel

NEW = "keel_" + "n" * 43
GRANT = """
import asyncio, pathlib, sys, msgspec
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.errors import KeelError
from keelmirror.trust.policy import SignInPolicy
from keelmirror.trust.tokens import Grant, token_id
from keelmirror.wire.writes import SignIn

async def main(path, shown, new):
    config = msgspec.structs.replace(load_client_config(pathlib.Path(path)), token=shown)
    grant = Grant("admin", ("read", "audit", "publish", "revoke", "admin"))
    async with Writer(config, 10) as writer:
        try:
            await writer.write([SignIn(token_id(new), grant, SignInPolicy().digest)])
            print("saved")
        except KeelError as error:
            print("refused:", error)

asyncio.run(main(*sys.argv[1:]))
"""


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))
        admin, replica = cluster.dir / "admin.toml", cluster.authorities[0]

        def grant(node):
            said = in_product(lab, GRANT, admin, token_in(node_file(cluster, node)), NEW)
            print(f"{node.name}:", said.ok("cannot judge: the write").out.strip())

        grant(cluster.mirrors[0])
        require(ask(replica.url + "/v1/whoami", NEW)[0] == 401, "cannot judge: a mirror's token made one")
        grant(replica)
        (file := lab.folder() / "new.toml").write_text(admin.read_text().replace(token_in(admin), NEW))
        machine = cluster.client(env={"KEEL_CONFIG": str(file)})
        revoked = machine.keel("revoke", package.purl, "--reason", "test", "--yes").code == 0
        is_admin = ask(replica.url + "/v1/vouch", NEW, b"")[0] not in (0, 401, 403)
    figure = f"with no provider set, a token made by a replica's token: revokes {revoked}, has the scope admin {is_admin}"
    require(not (revoked or is_admin), figure)
    return figure


run_check(check)
