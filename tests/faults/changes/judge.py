"""Judges a record by the manual. It imports nothing of keel's."""

from collections import Counter, defaultdict
from copy import deepcopy

CODES = {"revoked": 3, "denied": 3, "unreadable": 3, "deleted": 5}
WORDS = {"revoked": "revoked", "denied": "policy", "unreadable": "restricted", "deleted": "deleted"}
WANTED = [
    *(f"{how}: {what}" for how in ("fetch", "install") for what in ("delivered", *CODES)),
    *(f"past the deadline: {fact}" for fact in (*CODES, "withdrawn")),
    *(f"delivered again: {fact}" for fact in ("deleted", "denied", "unreadable")),
    "refused over an earlier tree",
    "pruned",
    "stale in an outage",
]


class Judge:
    def __init__(self, events):
        self.of, self.writes = defaultdict(list), defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.max_age = self.of["run"][0]["max_age"]
        self.digests = {it["purl"]: it["digests"] for it in self.of["file"]}
        for write in self.of["write"]:
            for fact, value in write["facts"].items() if write["code"] == 0 else ():
                self.writes[fact].append((value, write))
        self.flags, self.met = [], Counter()
        for write in self.of["write"]:
            self._write(write)
        seen = {}
        for read in self.of["read"]:
            self._read(read)
            if read["home"] and read["code"] == 0:
                if read["answer"]["version"] < seen.get(read["home"], 0):
                    self.flags.append(("rollback", read))
                seen[read["home"]] = read["answer"]["version"]
        self.missed = [it for it in WANTED if not self.met[it]]

    def possible(self, fact, read, lag):
        """The values that a fact may have for a read, which may lag by so many seconds."""
        values = {False}
        judged_by = read["answer"].get("version") if read["code"] == 0 else None
        for value, write in self.writes[fact]:
            if write["began"] > read["ended"]:
                break
            known = write["ended"] + lag <= read["began"]
            if judged_by and write.get("version"):
                known |= write["version"] <= judged_by
            values = {value} if known else values | {value}
        return values

    def _write(self, write):
        if write.get("must_fail"):
            if write["code"] == 0:
                self.flags.append(("write-accepted", write))
        elif write["code"] and not (write["may_fail"] and write["may_fail"] < write["ended"]):
            self.flags.append(("write-rejected", write))
        elif write.get("pruned"):
            self.met["pruned"] += 1
            said = {f"deleted {it}" for it in write["answer"]["deleted"]}
            if said - set(write["facts"]) or (
                write["attempts"] == 1 and set(write["facts"]) - said
            ):
                self.flags.append(("wrong-prune", write))

    def _facts(self, read, purl):
        facts = {kind: f"{kind} {purl}" for kind in ("revoked", "denied", "deleted")}
        return facts | ({"unreadable": f"unreadable {read['token']}"} if "acme" in purl else {})

    def _read(self, read):
        how, code, answer = read["how"], read["code"], read["answer"]
        facts = [it for purl in read["purls"] for it in self._facts(read, purl).values()]
        facts.append(withdrawn := f"withdrawn {read['token']}")
        values = {fact: self.possible(fact, read, self.max_age) for fact in facts}
        for fact, may_be in values.items():
            kind = fact.split()[0]
            if may_be == {True}:
                self.met[f"past the deadline: {kind}"] += 1
                if code == 0:
                    self.flags.append((f"delivered-{kind}", read))
            elif code == 0 and any(v and w["ended"] < read["began"] for v, w in self.writes[fact]):
                self.met[f"delivered again: {kind}"] += 1
        if code == 0:
            self.met[f"{how}: delivered"] += 1
            if read["after"] != sorted(self.digests[it][how] for it in read["purls"]):
                self.flags.append(("wrong-bytes", read))
            return
        if read["after"] != (read["before"] if how == "install" else []):
            self.flags.append(("refusal-changed-files", read))
        self.met["refused over an earlier tree"] += bool(read["before"])
        if True in values[withdrawn]:
            return
        if code == 4 and self._in_outage(read):
            self.met["stale in an outage"] += 1
        elif code not in CODES.values() or not answer.get("refusals"):
            self.flags.append(("valid-refused", read))
        else:
            for refusal in answer["refusals"]:
                self._refusal(read, refusal)

    def _in_outage(self, read):
        outages = [it for it in self.of["fault"] if it["action"] == "outage"]
        return any(it["began"] < read["ended"] and read["began"] < it["ended"] for it in outages)

    def _refusal(self, read, refusal):
        """It names a cause that may hold. Absence is as of every write that was saved before."""
        purl = refusal["package"].replace("/@", "/%40").partition("?")[0]
        said = f"{refusal['state']} {refusal['reason']}"
        if refusal["state"] == "stale" and self._in_outage(read) and read["code"] == 3:
            return  # beside another package's stop, whose code is lower
        for asked in (it for it in read["purls"] if it.startswith(purl)):
            for kind, fact in self._facts(read, asked).items():
                lag = 0 if kind == "deleted" else self.max_age
                if WORDS[kind] in said and True in self.possible(fact, read, lag):
                    self.met[f"{read['how']}: {kind}"] += 1
                    if read["code"] > CODES[kind]:
                        self.flags.append(("wrong-code", read))
                    return
        self.flags.append(("wrong-cause", read))


def plants(events):
    """Whether the judge flags each kind of violation, once one is written into the record."""
    judge = Judge(events)

    def caught(rule, candidates, change):
        for event in candidates[:1]:
            changed = deepcopy(event) | change(event)
            flags = Judge([changed if it is event else it for it in events]).flags
            return (rule, changed) in flags
        return False

    def certain(read, kind):
        facts = [judge._facts(read, it).get(kind) for it in read["purls"]]
        facts = [f"withdrawn {read['token']}"] if kind == "withdrawn" else filter(None, facts)
        return any(judge.possible(it, read, judge.max_age) == {True} for it in facts)

    def refused(it, code, state):
        refusals = [{"package": it["purls"][0], "state": state, "reason": state}]
        return {"code": code, "answer": {"refusals": refusals}, "after": it["before"]}

    reads = [it for it in judge.of["read"] if not judge._in_outage(it)]
    good = [it for it in reads if it["code"] == 0 and it["token"] != "leaver"]
    open_ones = [it for it in good if it["purls"][0].startswith("pkg:npm/copyleft")]
    success = {"code": 0, "answer": {"version": 0}}
    results = {
        f"delivered-{kind}": caught(
            f"delivered-{kind}", [it for it in reads if certain(it, kind)], lambda _: success
        )
        for kind in (*CODES, "withdrawn")
    }
    failing = [it for it in judge.of["write"] if it.get("must_fail")]
    prunes = [it for it in judge.of["write"] if it.get("pruned")]
    for rule, candidates, change in (
        ("wrong-bytes", good, lambda it: {"after": it["after"][1:]}),
        ("rollback", [it for it in good if it["home"]][::-1], lambda _: success),
        ("refusal-changed-files", [it for it in reads if it["code"]], lambda _: {"after": ["x"]}),
        ("valid-refused", good, lambda it: refused(it, 4, "stale")),
        ("wrong-cause", open_ones, lambda it: refused(it, 5, "deleted")),
        ("write-accepted", failing, lambda _: {"code": 0}),
        ("write-rejected", prunes, lambda _: {"code": 1}),
        ("wrong-prune", prunes, lambda _: {"answer": {"deleted": ["pkg:npm/nightly@1.0.0"]}}),
    ):
        results[rule] = caught(rule, candidates, change)
    return results
