"""Holds if `keel login --device` works with a client for which the provider requires PKCE.

The manual says to register the client "with PKCE". Keycloak then requires it of the device flow
too (its issue 9710), and the provider here does the same. Today the replica asks for a device's
code without a challenge, so nobody can sign in on a machine that has no browser.
Control: the same provider signs the person in while it does not require PKCE.
"""

import base64
import hashlib

from lib.access_kit import Provider, set_rules
from lib.product import Cluster, Lab, require, run_check


class Strict(Provider):
    required, challenge = False, ""

    def answer(self, path, form):
        if self.required and path == "/device":
            if form.get("code_challenge_method") != "S256":
                return {"error": "invalid_request", "error_description": "this client must use PKCE"}
            self.challenge = form.get("code_challenge")
        if self.required and path == "/token":
            digest = hashlib.sha256(form.get("code_verifier", "").encode()).digest()
            if base64.urlsafe_b64encode(digest).rstrip(b"=").decode() != self.challenge:
                return {"error": "invalid_grant", "error_description": "the verifier does not fit"}
        return super().answer(path, form)


def check(lab: Lab) -> str:
    provider = Strict(lab)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        set_rules(cluster, provider.people_rule)
        provider.sign_in_person(cluster.client(), "ana").ok("cannot judge: keel login")
        provider.required = True
        said = provider.sign_in_person(cluster.client(), "ana")
        print(said.text.strip())
    figure = f"where the provider requires PKCE, `keel login --device` exits {said.code}"
    require(said.code == 0, figure)
    return figure


run_check(check)
