"""Holds if npm, pnpm 10 and Yarn 1 install a valid package where their registry needs a token.

The company's registry passes on the same packages as the catalog's upstream, and .npmrc has its
token. The agent asks that registry for its listing, with the caller's login. But the preloaded
script takes the Authorization header out of each request. So today the agent asks without it,
passes the 401 on, and every install without a lockfile fails, with advice to log in again.
Controls: each installs without keel, and Bun, which has no preloaded script, does under keel.
"""

import http.server

from lib.product import Cluster, Lab, Package, StaticRegistry, require, run_check, tarball
from lib.run_kit import js_project, machine, programs


def with_login(lab: Lab, package: Package) -> StaticRegistry:
    registry = StaticRegistry(lab)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            kind, body = registry.pages.get(self.path.rstrip("/"), ("", b"{}"))
            allowed = self.headers.get("Authorization") == "Bearer sesame"
            self.send_response((200 if kind else 404) if allowed else 401)
            self.send_header("Content-Type", kind or "application/json")
            self.send_header("Content-Length", str(len(body := body if allowed else b"{}")))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    registry.url = lab.serve(Handler)
    registry.npm = f"{registry.url}/npm/"
    registry.add(package)
    return registry


def check(lab: Lab) -> str:
    good = tarball(lab.folder(), "good", "1.0.0")
    upstream, company, failed = StaticRegistry(lab, [good]), with_login(lab, good), []
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"npm={upstream.npm}"]) as cluster:
        for name, program in {"bun": "bun", "npm": "npm", "pnpm": "pnpm10", "yarn": "yarn1"}.items():
            client = machine(cluster, company, programs(lab, **{name: program}))
            with open(client.home / ".npmrc", "a") as file:
                file.write(f"{company.npm.removeprefix('http:')}:_authToken=sesame\nalways-auth=true\n")
            for folder in (client.home, client.home / ".config"):
                text = f'[install]\nregistry = {{ url = "{company.npm}", token = "sesame" }}\n'
                (folder / ".bunfig.toml").write_text(text)
            client.plain(name, "install", cwd=js_project(lab, good)).ok(f"cannot judge: {name} without keel")
            result = client.run(name, "install", cwd=(project := js_project(lab, good)))
            if not good.installed_in(project):
                require(name != "bun", "cannot judge: Bun fails too")
                print(name, "exit", result.code, next((it for it in result.text.splitlines() if "401" in it), ""))
                failed.append(name)
    figure = f"{len(failed)} of 3 installers cannot install a valid package with their registry's token {failed}"
    require(not failed, figure)
    return figure


run_check(check)
