# The page for developers

## The problem

The page served incidents. A developer could not list packages, read what one is, or see how to install it, and the catalog has no README.

## The rule

The page shows a version's description, licence and README only while that version installs, only to those who may read its name, and only as text.
Otherwise it gives the refusal that an install would get. No archive may hold up the replica, whose event loop also carries the beats.

## Where the texts come from

Only the last option was built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| Store them in the manifest | Installs fetch manifests, so the main job would pay. Files that are already admitted would have none |
| A new attachment for each file | A format change and a backfill of millions of files, for the few that anyone looks at |
| The browser unpacks the file | A second reader of archives, and each look would count as a download in `keel who` |
| A thread of the replica reads it | Walking a tar archive is Python, which competes with the event loop for the interpreter, and cannot be ended |
| A process of its own, on demand | Chosen. Two at a time, niced, with 60 s and 1 GiB each. The last 100 answers are kept by digest, and the verdict is checked at each request |

Markdown is not rendered. The page holds a token that may revoke, and its content policy forbids any way from a string to markup. Rendering would need an exception to that.

## Who may read

Filtering each answer would have to find names in stops, histories, bundles and digests. So every route reads a view of the catalog that lacks the restricted leaves, and shared
answers are keyed by the viewer's rights. Intake's alerts are free text, which no filter can judge, so they are withheld from anyone who lacks a prefix.

Listing has its own turns for long readings, so developers cannot keep a responder's questions waiting.
