# Install reports

## The problem

`keel who` reads the mirrors' access logs, so it missed a machine that had installed a worm from a restored cache. Only the machine knows what it installed.
[The specification](../spec/install-reports.md) has the rules.

## A first design, which was shelved

It asked the mirror whether it knew a list, waited up to 0.1 s for the mirror's commit, and indexed each new list. A report cost a mirror 2.8 ms, and a new list 17 ms.

| Question | Now | Why |
|---|---|---|
| Sending a list | Always, packed | At 14 bytes a package it is small beside the install, and asking first costs a second request |
| When a mirror confirms | From memory | The install waits for no disk. A crash loses at most a second, and is a gap in the answer |
| Storage | Appended to SQLite, each list once and unread | Reports are many and questions are rare, so the question pays for reading them |
| "Is it still there?" | `GONE`, once a later whole install into the same trees lacks it | It is asked in a second request, since that install may have gone to another mirror |
| When a stop was saved | The date of the first beat that a mirror saw with it | The audit log has whole seconds, which is coarse beside a stop that spreads in less |

## Wrong guesses

- What the gate has judged was to be the list of `keel run`. That includes npm's own 146 packages. Now only what the command has laid counts, and the trees that it installs into.
- Any tree within a folder was to stand for that folder. An independent tester then got a false `GONE` from `npm install --prefix other`, `--target`, a second environment and a global install.
  Now a report names its trees, and a row is gone only if each of its installs is followed by one into the same trees.
- Mirrors first wrote and copied once a second. In a fault test a kill then lost 1 report of 28, and the answer said that it was incomplete. A report that follows a quiet second is now written and copied at once.
- A report was to cost a mirror much less than a request for files. Most of its cost is the request: at 21 a second, aiohttp takes 0.67 ms for an empty one and 0.97 ms for a report, and the copy
  takes 0.16 ms at the other mirror. These are from a busy machine. To get far below that, a report would have to travel in the install's last request for files, which not every install makes.

## Ranges in a vendor's list

A range is resolved when the command runs, to the versions that the catalog or upstream lists, and the stop names those. A stop of the range itself would also take versions that come later,
and a vendor's `>= 1.2.0` would then revoke the fixed release for good.
