# A publish is saved whole

## The problem

`keel publish` checked all its files, and then uploaded and saved 2,000 at a time. A rival publish during the upload left 6,000 of 6,001
files published, with exit 1. Reading the leader showed two smaller gaps: it saves one long write in parts too, with other writes in between, and
a write of under 2,000 files is also split if it takes over a large listing.

## Options

Only the last was built.

| Option | Against |
|---|---|
| One entry for the whole publish | Revocations and beats would wait for it, and readers refuse a delta above 64 MiB |
| Save files as hidden, and show them in a last step | A new state, so a new format. The last step rewrites every entry again |
| Take back the saved parts | Leaves are never deleted, and the files may have been installed |
| Upload all, and send one write | It only narrows the gap to the time between the parts |
| **That, and the leader reserves the projects** | Other publishes to those projects wait |

The leader first makes the bytes safe, then reserves the projects, waits for the entry on its way, and checks the whole write. From then on nothing
may reject a part. Writes that add files or tags to those projects wait. A stop must never wait, so it counts as having come after the publish: the file is
saved as revoked or held. A short publish needs none of this unless its first part turns out not to hold it all. That part is then taken back before it is saved.

A setting names the projects until the last part, under a hash of the operations. So the next leader keeps them for 60 s, and knows that these very operations
have passed. The ticket's id would not do for that: a publisher chooses it, and could have got other files past an advisory.

Checking a tag reads all of the project's new files, which is quadratic in one long trial. Each tag is now tried once for each project.

## Cost

One run each, with three replicas and a mirror on two cores, and no election in either:

| | Before | After |
|---|---|---|
| 40,000 files of as many projects | 10.9 s | 12.6 s |
| 4,500 versions of one project, with a tag | 1.9 s | 1.6 s |

Uploads no longer overlap with saving, and a change of leader repeats the whole upload. One call takes at most 200,000 files, the limit of a write.

On real processes with 12,000 files, a killed command, a killed or paused leader, and a killed follower each left the publish whole. Revocations of its
files took under 3 s meanwhile. With both the command and the leader killed, a publish to one of its projects waited 60.5 s.

## Left

Uploaded bytes that no entry names are collected about once an hour, so by our reading an upload that takes hours may have to send some again, or fail.

A command that was killed together with the leader used to leave some of its parts. [The next leader now finishes it](bugs/authority-interrupted-write-leaves-part.md).
 A leader of 0.3.0 reserves nothing. `keel import` still saves batch by batch, as it says.
