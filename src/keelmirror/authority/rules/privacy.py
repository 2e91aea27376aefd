"""Making the secret that hides names, once the catalog is to have some."""

from keelmirror.authority.rules import logins
from keelmirror.authority.rules.auditing import record
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.config import CLUSTER_SETTINGS, SECOND_PERSON_SETTING
from keelmirror.node.private_names import SECRET_SETTINGS
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.verify.leaves import AuditEvent


def has_names(plan: DeltaPlan) -> bool:
    settings = SIGN_IN_SETTING, SECOND_PERSON_SETTING
    return any(plan.setting(CLUSTER_SETTINGS, name) for name in settings)


def make_secret(plan: DeltaPlan) -> None:
    """The log shows no event that has changed nothing."""
    key = record(plan, AuditEvent(plan.version, 0, plan.now, "", "set", "", b""))
    plan.put_setting(SECRET_SETTINGS, key.hex(), b"")
    plan.secrets = [it.salt for it in plan.at(key) if isinstance(it, AuditEvent)]
    logins.seal_all(plan)
