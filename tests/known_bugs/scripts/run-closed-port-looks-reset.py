"""Holds if a program that retries only a refused connection can wait for a server to come up, as
without keel (MORE-8, MORE-9).

Today loopback goes through the agent too, which turns a refused connection into a reset, and
only curl and urllib are shielded from that. Control: the same script without keel.
"""

from lib.ecosystems_kit import show, write
from lib.product import Cluster, Lab, StaticRegistry, free_port, require, run_check
from lib.run_kit import machine, programs

SERVER = "(sleep 5; exec timeout 10 python3 -m http.server -b 127.0.0.1 $PORT) >/dev/null 2>&1 &"
WAIT = """import aiohttp, asyncio, os
async def wait():
    async with aiohttp.ClientSession(trust_env=True) as session:
        for _ in range(100):
            try:
                return await (await session.get(f"http://127.0.0.1:{os.environ['PORT']}/health")).text()
            except aiohttp.ClientConnectorError:
                await asyncio.sleep(0.2)
print(asyncio.run(wait()))
"""
WAYS = {"aiohttp": ({"health": "up", "wait.py": WAIT}, f"{SERVER} $PYTHON wait.py")}


def check(lab: Lab) -> str:
    wrong = []
    with Cluster(lab, mirrors=1) as cluster:
        client = machine(cluster, StaticRegistry(lab), programs(lab, uv="uv", poetry="poetry"))
        client.env = {
            name: it for name, it in client.env.items() if not name.lower().endswith("_proxy") and name != "NODE_OPTIONS"
        }
        for name, (files, command) in WAYS.items():
            results = []
            for start in (client.plain, client.run):
                folder = lab.folder("project")
                for path, text in files.items():
                    write(folder / path, text)
                results.append(
                    start(
                        "bash",
                        "-ec",
                        command,
                        cwd=folder,
                        env={"PORT": str(free_port()), "PYTHON": str(lab.checkout / ".venv/bin/python")},
                    )
                )
            results[0].ok(f"cannot judge: {name} without keel")
            if (show(results[1], 2).code, results[1].out) != (0, results[0].out):
                wrong.append(f"{name} (exit {results[1].code})")
    figure = f"{len(wrong)} of {len(WAYS)} scripts end otherwise than without keel {wrong}"
    require(not wrong, figure)
    return figure


run_check(check, setup=False)
