"""A real OpenID Connect provider, with people who use its pages and jobs that have its tokens."""

import base64
import json
import re
import subprocess
import urllib.parse
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from keelmirror.cluster.ports import free_ports
from tests.support.cluster import KEEL, Result, eventually, listens
from tests.support.tools import MODULES, NODE

AUDIENCE = "https://keel.example"
DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"
PUBLIC = {"token_endpoint_auth_method": "none", "application_type": "native"}
ASKED = r"(http:\S+)(?: and enter (\S+))?"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class IdentityProvider:
    def __init__(self, folder, redirects=()):
        self._file, (self._port,) = folder / "provider.json", free_ports(1)
        self.issuer, self.accounts, self._process = f"http://127.0.0.1:{self._port}", {}, None
        is_on_web = any(it.startswith("https:") for it in redirects)  # which no native one may be
        self._clients = [
            PUBLIC
            | ({"application_type": "web"} if is_on_web else {})
            | {"client_id": name, "grant_types": ["authorization_code", DEVICE_GRANT]}
            | {"redirect_uris": ["http://127.0.0.1/callback", *redirects]}
            for name in ("keel", "another")
        ]
        # It has a secret and one exact address, as Google and Okta demand.
        (self.back,), secret = free_ports(1), {"client_id": "strict", "client_secret": "published"}
        strict = secret | {"token_endpoint_auth_method": "client_secret_post"}
        strict |= {"redirect_uris": [f"http://127.0.0.1:{self.back}/callback"]}
        self._clients.append(strict | {"grant_types": ["authorization_code", DEVICE_GRANT]})
        job = {"client_id": "ci", "client_secret": "s", "grant_types": ["client_credentials"]}
        self._clients.append(job | {"redirect_uris": [], "response_types": []})

    def account(self, name, **claims):
        self.accounts[name] = claims
        self._file.write_text(json.dumps({"clients": self._clients, "accounts": self.accounts}))

    def start(self):
        """With a new key."""
        self.account("nobody")
        script = Path(__file__).with_name("oidc_provider.mjs")
        self._process = subprocess.Popen([NODE, script, MODULES, str(self._port), self._file])
        eventually(lambda: listens(self._port), what="the provider listens")

    def signal(self, number):
        self._process.send_signal(number)

    def stop(self):
        self._process.kill()
        self._process.wait()

    def job_token(self, audience=AUDIENCE, **claims):
        self.account("ci", **claims)
        form = urllib.parse.urlencode({"grant_type": "client_credentials", "resource": audience})
        secret = {"Authorization": "Basic " + base64.b64encode(b"ci:s").decode()}
        request = urllib.request.Request(f"{self.issuer}/token", form.encode(), secret)
        with OPENER.open(request, timeout=60) as answer:
            return json.load(answer)["access_token"]


@contextmanager
def identity_provider(folder, redirects=()):
    (provider := IdentityProvider(folder, redirects)).start()
    try:
        yield provider
    finally:
        provider.stop()


def answer_provider(page, account):
    """Give the name and the consent that the provider's pages ask for."""
    page.fill("[name=login]", account)
    page.fill("[name=password]", "any")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()


RULES = """
[people]
issuer = "{issuer}"
client-id = "keel"

[people.groups]
security = {{ scopes = ["revoke", "audit"] }}
web = {{ scopes = ["publish"], names = ["npm/@acme/*", "PyPI/Acme_Web"] }}

[[job]]
issuer = "{issuer}"
audience = "https://keel.example"
claims = {{ repository = "acme/colors", ref = "refs/tags/*" }}
names = ["pypi/colors"]
"""


class Company:
    """A cluster that trusts a provider, and a machine that has only client.toml."""

    def __init__(self, cluster, provider):
        self.cluster, self.provider, self.home = cluster, provider, cluster.base
        self.config = cluster.client_file

    def set_rules(self, more="", rules=RULES, **options):
        (path := self.home / "rules.toml").write_text(
            rules.format(issuer=self.provider.issuer) + more
        )
        said = self.cluster.keel("admin", "sign-in", path, "--dir", self.cluster.folder, **options)
        eventually(
            lambda: all(
                it["lag"] == 0 or it["role"] == "gateway" for it in self.cluster.status()["nodes"]
            )
        )
        return said

    def _options(self):
        env = {"XDG_CONFIG_HOME": str(self.home / "config"), "BROWSER": "true"}
        return {"home": self.home / "keel", "config": self.config, "env": env}

    def keel(self, *arguments, **options):
        return self.cluster.keel(*arguments, **self._options() | options)

    def job(self, *flags, token=None, code=0, **claims):
        claims = {"repository": "acme/colors", "ref": "refs/tags/v1", "sub": "repo:colors"} | claims
        token = token or self.provider.job_token(**claims)
        return self.keel("login", "--identity-token", "-", *flags, input=token + "\r\n", code=code)

    def person(self, page, name, *flags, code=0, **claims):
        """Run `keel login`, and do in a browser what it asks."""
        self.provider.account(name, **{"email": f"{name}@example.com"} | claims)
        options = self._options()
        env = self.cluster.environment(options["home"], options["config"]) | options["env"]
        command, pipes = [*KEEL, "login", *flags], dict.fromkeys(["stdout", "stderr"], -1)
        with subprocess.Popen(command, env=env, text=True, **pipes) as login:
            try:
                said = next(it for line in login.stderr if (it := re.search(ASKED, line)))
                page.goto(said[1])
                if said[2]:
                    page.fill("[name=user_code]", said[2])
                    page.get_by_role("button", name="Continue").click()
                    page.get_by_role("heading", name="Confirm Device").wait_for()
                    page.get_by_role("button", name="Continue").click()
                answer_provider(page, name)
                out, errors = login.communicate(timeout=120)
            finally:
                login.kill()
        assert login.returncode == code, out + errors
        return Result(command, code, out, errors)
