# Vetting what was refused

Several kinds of valid work were refused because keel could not make them safe. Each got another look.

## A pip without its hook

pip on Python 3.7, a pip before 22.3 under `-I`, and `pip --python` below another `PYTHONPATH` met an invalid setting. They needed a leased file.

| Option | Verdict |
|---|---|
| `pip.conf` in `XDG_CONFIG_DIRS` | Not built. `PIP_CONFIG_FILE=/dev/null` skips it, and pip reads it before it starts itself again with the hook |
| `PIP_CONSTRAINT` | Not built. Scripts replace it |
| **`PIP_REQUIREMENT`** | Chosen. It is read after that restart, and before anything is installed. `pip freeze` prints a comment for it |

The file holds an invalid line until the agent has vetted its reader, so without an agent pip still fails. Such a pip is judged as uv is, by all the places that it names.
A real pip 22.0 then found no package: it asks only for `text/html`, which the agent took for a request for a page of links.
**run-old-pip-refuses-piped-list stays open.** If the agent read a list in a pipe, pip would find it empty, and unread it could name a revoked file. No fix was built.
A second look weighed two ways. The agent could drain the pipe and hand pip the lines in the leased list, but it must answer within 45 s, the writer may be slower, and
the list's relative paths would change. Or pip could go on and be judged afterwards, but a revoked sdist would have been built by then. The refusal stays.

## Stopped packages that are left out

- Yarn 1 downloads development dependencies for a production install too. A stand-in in its cache would have outlived a hold. The preloaded script
  hides `devDependencies` instead, only if the lockfile has something stopped.
- uv had to be kept from a stopped file in a folder of links, also for a build. A folder of links without it cannot replace one that the settings name. Constraints
  `NAME!=VERSION` apply wherever it is named. `uv sync` takes none from its arguments, so **run-uv-sync-refused-for-unused-link stays open** for projects with such a folder, and for a uv by its path.
  A revoked npm tarball in that folder is known only by its digest, and at first got no constraint. uv 0.14 takes no `.tgz`, but keel does not know which uv it vets,
  and passing over such files could let another build one. So it gets a constraint for each way to read its name as NAME-VERSION.

## A cache of its own

A paused uv keeps its cache, so that is read, as npm's is. **run-documented-refusals stays open** for the two archives at a plain address. P1 allows only
bytes whose digest is in a snapshot, and nothing admits a file by its address. The same holds for the matrix's paths "A direct URL to a renamed copy" and "under another name".

## A proxy that has kept a deleted release

Such a page is the same as that of a repository which merges the team's 1.5 with a stranger's 1.0 and 2.0.

| Option | Verdict |
|---|---|
| Offer what is newer than the unknown release | `lib<2` would find nothing there, and pip would take the stranger's 1.0 from its next index |
| Keep the unknown release in the listing, and refuse its file | As without keel, and so a plain `lib` would get the stranger's 2.0, which is refused today |
| Believe npm's `time`, which keeps unpublished versions | A stranger can publish and unpublish the team's numbers |
| **Offer a release that is asked for exactly** | Built. Nothing else on the page can change that choice, but a local version of it, which still refuses |

So **intake-proxy-with-deleted-release-refuses-range stays open**. No answer to a range is right for both repositories.

## A closed port

run-wait-for-server-gives-up stayed open at first. curl retries only a connection that was refused, and its connection to the agent has succeeded. A status that it
retries would be exit 0 without `-f`, which was [a bug](bugs/run-closed-port-answers.md). Exempting loopback from the proxy would open the registries there.

## A refusal in a log

The agent appended to a paused installer's log through a descriptor of its own, and the script's next line then overwrote that. It now borrows the very descriptor with
`pidfd_getfd`. Yama and Docker forbid that to most users, so **run-refusal-is-overwritten-in-container-log stays open** there.

## Two leads that were true

A pnpm 10 by its path with `NODE_OPTIONS` replaced had no check for a proxy in pnpm-workspace.yaml, and is now refused for one. With a lockfile that lacks one of the project's needs,
it and Yarn 1 may resolve by a cache of their own, which is now judged as if there were no lockfile.

The finds that were left after these are in [a later entry](what-is-handed-on.md).
