"""The requests that the web page's script makes, and a copy of keel in a folder of the check's own."""

import json
import os
import shutil
import urllib.parse

from access_kit import token_in
from images2_kit import request
from product import require


class Page:
    def __init__(self, cluster):
        self.url = cluster.authorities[0].url
        self.headers = {"Authorization": f"Bearer {token_in(cluster.dir / 'admin.toml')}"}

    def _ask(self, method, path, body=None, headers={}):
        answer = request(
            self.url.removeprefix("http://"), method, f"/ui/{path}", body, self.headers | headers
        )
        require(answer.status == 200, f"cannot judge: /ui/{path}: {answer}")
        return json.loads(answer.body)

    def get(self, route, **query):
        return self._ask("GET", f"{route}?{urllib.parse.urlencode(query)}")

    def search(self, text):
        """Each result's target and state. The page opens the first."""
        found = {it["target"]: it["state"] for it in self.get("search", q=text)["results"]}
        print(f"search {text}: {found}")
        return found

    def open(self, target):
        return self.get("project", target=target)

    def hold(self, target, reason, action="hold"):
        body = {
            "action": action,
            "target": target,
            "reason": reason,
            "seen": self.open(target)["version"],
        }
        headers = {
            "Content-Type": "application/json",
            "Origin": self.url,
            "Sec-Fetch-Site": "same-origin",
        }
        return self._ask("POST", "hold", json.dumps(body), headers)


def copy_of_keel(lab, folder):
    """An environment with the checkout's keelmirror, unchanged, as pip would lay it. Returns how to start it."""
    venv = lab.checkout / ".venv"
    lab.sh(os.path.realpath(venv / "bin/python"), "-m", "venv", "--without-pip", folder).ok(
        "cannot judge: no environment"
    )
    site = next(folder.glob("lib/*/site-packages"))
    shutil.copytree(lab.checkout / "src/keelmirror", site / "keelmirror")
    for other in next(venv.glob("lib/*/site-packages")).iterdir():
        if other.suffix != ".pth" and other.name not in ("keelmirror", "__pycache__"):
            (site / other.name).symlink_to(other)
    return [folder / "bin/python", "-Im", "keelmirror"]
