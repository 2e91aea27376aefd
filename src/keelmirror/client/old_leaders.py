"""The ops that a leader of an earlier release does not know, or would take for something else."""

from collections.abc import Iterable

from msgspec.structs import astuple

from keelmirror.config import CLUSTER_SETTINGS, SECOND_PERSON_SETTING
from keelmirror.errors import Rejected
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.wire.writes import Advise, AnyOp, DatedAdvise, Set, Stop


def undated(op: AnyOp) -> AnyOp:
    """As 0.3.0 takes it."""
    return Advise(*astuple(op)[:-1]) if type(op) is DatedAdvise else op


def refuse_misread(ops: Iterable[AnyOp]) -> None:
    if harm := next(filter(None, map(_harm, ops)), ""):
        raise Rejected(
            f"the authority's leader is older than 0.3.0, and {harm}"
            "\nnext: upgrade the replicas, and run this again;"
            " `keel hold` and `keel revoke` work meanwhile"
        )


def _harm(op: AnyOp) -> str:
    if type(op) is Stop and op.action == "release":
        return "may end holds that this command does not mean, such as an advisory's"
    if type(op) is Stop and op.advised:
        return "would also revoke files that are published here"
    unknown = SECOND_PERSON_SETTING, SIGN_IN_SETTING
    if type(op) is Set and op.group == CLUSTER_SETTINGS and op.name in unknown:
        return "would save this setting without following it"
    return ""
