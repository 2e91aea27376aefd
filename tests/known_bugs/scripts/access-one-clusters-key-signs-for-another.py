"""The `keys` of a [[job]] rule should vouch only for the jobs of that rule.

kubeadm gives every Kubernetes cluster the same issuer, https://kubernetes.default.svc.cluster.local, and a signing key
of its own. Replicas cannot reach that name, so docs/sign-in.md has each cluster's keys put in its rule.

Trigger: two such rules. One admits the namespace `ci` of the company's cluster, and the other one account of a
partner's. Any pod in a namespace `ci` of the partner's cluster then reads, under the name of the company's own job.
Cause: `KeyFollower._keep_reading` (authority/provider_keys.py) pools keys by issuer, and `Identities._verify`
(node/identities.py) then tries every rule of that issuer.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import in_checkouts_python
from product import Cluster, require, run_check, wait_for, wheel

ISSUER = "https://kubernetes.default.svc.cluster.local"
RULES = {"company": "ci:*", "partner": "delivery:reader"}


def check(lab):
    from joserfc import jwk, jwt

    keys = {name: jwk.RSAKey.generate_key(2048, {"kid": name}) for name in RULES}
    (rules := lab.folder() / "rules.toml").write_text(
        "".join(
            f"""
        [[job]]
        issuer = "{ISSUER}"
        audience = "keel-read"
        scopes = ["read"]
        claims = {{ sub = "system:serviceaccount:{accounts}" }}
        keys = '{json.dumps({"keys": [keys[name].as_dict(private=False)]})}'
        """
            for name, accounts in RULES.items()
        )
    )
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package := wheel(lab.folder(), "private", "1.0"))
        saved = cluster.admin.keel("admin", "sign-in", rules, "--dir", cluster.dir)
        if saved.code and "keys" in saved.text and "issuer" in saved.text:
            return "rules with one issuer and different keys are rejected"
        saved.ok("cannot judge: keel admin sign-in")

        def reads(signer, account):
            now = int(time.time())
            claims = {
                "iss": ISSUER,
                "sub": f"system:serviceaccount:{account}",
                "aud": ["keel-read"],
                "iat": now,
                "nbf": now,
                "exp": now + 600,
            }
            (file := lab.folder() / "token").write_text(
                jwt.encode({"alg": "RS256", "kid": signer}, claims, keys[signer])
            )
            pod = cluster.client(
                env={
                    "KEEL_CONFIG": str(cluster.dir / "public.toml"),
                    "KEEL_IDENTITY_FILE": str(file),
                }
            )
            return pod.fetch(package, patience=10).right

        wait_for(
            lambda: reads("company", "ci:default"),
            40,
            "cannot judge: the company's job did not read",
        )
        require(
            reads("partner", "delivery:reader"), "cannot judge: the partner's account does not read"
        )
        require(
            not reads("partner", "other:default"),
            "cannot judge: an account that no rule names reads",
        )
        require(
            not reads("partner", "ci:default"),
            "a token that the partner's cluster signed fetched a private package under the company's rule",
        )
    return "each key vouches for its own rule"


in_checkouts_python()
run_check(check)
