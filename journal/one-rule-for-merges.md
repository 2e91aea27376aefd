# One rule for merges

Independent testers showed seven ways in which a merge of two histories lost a hold, revoked a file, or undid a tag. Each kind of leaf had its own
rule, and all of them asked which history had last touched a *key* or a *project*. But a key has the holds of several owners, and a project has many tags.

[spec/consensus.md](../spec/consensus.md#merges) has the rule that replaced them. It compares one thing at a time: one owner's hold, one tag, one notice, one setting.

## How to know who changed what

- **The common ancestor.** A three-way merge would need no log at all. No node keeps that version, and a backup may be older or newer.
- **A date in each hold, tag and notice.** That is exact, but changes the catalog's format, and catalogs of five releases would still need another rule.
- **Telling people's lines from intake's by their text or their token.** An overruling is a person's line about an advisory's hold, so that fails.
- **The version in the hold.** Each has the version in which it was placed or ended, and each line has its version. So the line of that very hold can be
  looked up. Tags and notices have lines that name them, and settings have a date. We chose this, and no format changed.

A hold that an earlier merge has brought has another version. An active one is then dated by the latest hold at its key, which can only keep it. An ended one keeps its
version, unless that is above ours. Then it is dated by the latest release there, and only if the leaf has no holds of intake.

A project that only one history has touched still ends as that one has it.

## What failed on the way

- Holds that files pass on to their bytes have no lines. Joining them held a copy again after its advisory was withdrawn, so they are derived again from the names' holds.
  We first did that in a later stage. A merge that was broken off between the two found the leaves equal, and never derived them: 12 of 150 seeds showed it. It is now one step.
- We meant to derive doubts where records are made. Replicas of two releases would then have computed different records from one entry.

## Evidence

`tests/authority/test_merge_rule.py` draws two histories of holds, releases, overrulings, advisories, revocations, proposals, tags and notices, with copies under other names.
It merges them in both orders, twice, and broken off at a random step, against a model that keeps the latest change of each thing. It has no images.
