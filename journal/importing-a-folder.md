# Importing a folder

The goal is 5,000 files a second. `python -m bench compare imports` runs `keel import` on small wheels and npm tarballs, ten to a project.

| Change | Why |
|---|---|
| A worker gets a sixth of a batch as one job, as at 0c57657a | A job cost about as much as reading a small archive |
| Six batches of 1,000 files are under way, where there were three of 200 | Each waits for a proof, an upload and an entry, and the leader has a cost for each entry |
| Garbage is collected by the clock, and finding the archives makes fewer `Path`s | The command's main process fell from 274 to 197 µs a file, on a busy machine |

With 30,000 files, three replicas and a mirror in memory, on 14 cores of a separate machine that ran another benchmark on its others. The changes were timed together, in turns:

| | Before | After |
|---|---|---|
| Files a second | 1,120, 1,080, 1,160 | 2,940, 2,650, 3,030 |
| The leader's CPU for a file, µs | 372, 354, 341 | 216, 243, 204 |

**The goal is missed.** It allows 200 µs a file, which the leader alone exceeds, with a flat profile. The command's main process needs as much: a quarter to find the files, and about a third to prove which are there already.
So a repeated import, which leaves the leader idle, is no faster. Reading takes 430 µs in six workers, and is not the limit. It would take several importing processes, and a leader that plans in several.

A later profile of the command's main process, at 2,640 files a second, found no one cost to remove either. Of 1,613 samples, finding the files had 232, proving which are there 223, reading and sending their bytes 202, and taking the workers' results 116. Nothing was changed.
