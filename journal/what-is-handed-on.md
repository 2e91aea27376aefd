# What is handed on to an installer

A tester got revoked packages past `keel run` with a restored cache, a wrapper script and a nested pnpm. In each case keel trusted something for where it was, and not for what it was.

## A restored cache

| Option | Verdict |
|---|---|
| Have the query name the user's own folder, as the shim does | Not built. A paused uv or Bun has its variables already, and a script may use `$UV_CACHE_DIR` without asking |
| Tell a restore by its folder's dates | Not built. That is a guess, and a plain `cp -r` passes it |
| Judge all of the cache for each command | Not built. It would ask a mirror about thousands of releases for each `npx` |
| **Add what the record lacks to the record** | Chosen. It is then judged once, and watched like the rest. All 3 of the tester's jobs ran the package before, and none does now |

Only commands that run from the cache read it, since what the others leave is judged. uv's is read by the names of its notes of downloads: its unpacked wheels include
local builds, and a fork with a revoked release's name would have erased the cache at each run. Bun needed a pause at its start, because with a full cache it opens no certificates.
Our first version missed a file that was never listed and is revoked by its digest: all 3 jobs ran it. Our second erased the folder for a download that the catalog does not allow, and missed a revoked namesake of a valid file:
all 4 installers ran it. So any download that the agent has not served now erases the folder, and only the rest is added to the record. A file of Yarn's counts as served if any reading of its name is.
A restored copy is known only by its name and version. So one that replaced a release which the agent had served was not told from that, and all 4 ran it.

| Option | Verdict |
|---|---|
| **Compare the cached bytes with the record's digest** | Built for npm, which keeps tarballs whole. Each is read at an agent's first `npx`, not measured. A restore of `_npx` alone still passes |
| The same for the others | Not built. Bun and uv keep unpacked files and Yarn packs them again, so each package would be fetched and unpacked to compare |
| Erase if an entry has changed since it was last seen | Not built. The cache is read before a tool's download, so the restored copy is the first that is seen |

So **run-restored-cache-replaces-served-file stays open** for Bun, Yarn and uv.

Bun puts a hash in the place of a version's prerelease part, so those did not count as downloads. They now go by their `package.json`, if the rest of the folder's name agrees.

We looked for a false erase. An installer gets every registry's files from the agent, which notes each before it serves it. Aliases, prereleases, local tarballs and tarballs by address erase nothing under npm, Bun
and Yarn 4. By the code, a download that is under way during one erase can cause a second. That was not reproduced.

## A plan's program

A plan could have carried its folder and arguments. But those may change after it is written, and a mismatch would start the installer again without end.
So it names its program, and any other starts again through keel, which then runs Node itself. A native installer has no hook, so the agent compares its folder, arguments and caches,
but only behind a script: `uvx` starts `uv` with other arguments, and rightly so.

## A package without a file

A local or bundled package was noted by its name alone. Its size as a second field would be overwritten when two files carry one release. So the record lists the carriers, and merges
the lists. One note without a carrier makes the list unknown for good, and then the folder is erased as before.

## Programs that install nothing

- **A closed port.** A status that curl retries would be exit 0 at the last try, and a probe before the request would use up a server that accepts once. So the agent repeats its own
  connection, as often as curl's arguments say, and not once curl has hung up. For urllib a 502 would be a `URLError` too, but some loops take any status for a server that is up. So after
  a reset the hook connects by itself, and raises what that gives.
- **A session's CA.** Without the variables, requests would not trust the agent, since it reads no `SSL_CERT_FILE`. Taking them out inside Python would take them from its children too.
  So the hook mends it, and **run-bundle-overrides-ca-without-hook stays open**: without the hook, only those variables reach requests.
- **`no_proxy`** is empty if the user had it. A placeholder would have hidden scripts' defaults.
- **`TMPDIR`.** An older bunx keeps its tools there. They are now judged before each `bunx`, and one with a stopped package is erased.

## Two leads that were true

- pip's hook skipped archives in a folder that was named like pip's temporary ones, and `metadata` has the eight letters of a random name. It now skips only the folders that this pip has made.
- What pnpm left in a `modulesDir` was not judged. With a local tarball that only `.pnpmfile.cjs` names, nothing else saw it.

## Defaults for the hooks' variables: a failed attempt

A default applies only to an empty variable, so we tried whether [the watcher](watching-descendants.md) can do without them. A Perl script started the installer by its path
for a revoked local tarball, with the variable unset, and then looked for the package.

| Installer | The next step had the package, with the variable | Without it |
|---|---|---|
| Bun, `LD_LIBRARY_PATH` | 0 of 10 | 10 of 10. `keel run` then exited 3 |
| Yarn 4, `NODE_OPTIONS` | 0 of 3 | 3 of 3, with exit 0 |

The watcher may not stop the child of a parent that it does not know, and a `keel setup` shell has none. `PYTHONPATH` was not tried, since Poetry already fails without it.
So **run-library-path-hides-script-default and run-pythonpath-hides-projects-default stay open**. Reading a `.env` for `uv run` would mend one case, by imitating uv's parser, and was not built.
