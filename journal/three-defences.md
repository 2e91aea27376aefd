# Three defences under `keel run`

## The rule

1. A stop takes its package out of keel's caches. Other packages stay, and so does what a user has saved there.
2. An install starts with fresh metadata and keel's proxy, or is refused. It ends by judging its project.
3. The gate denies what it cannot read, and each exemption needs evidence.

[The specification](../spec/installers.md#keel-run) has the details. The rule ends at hostile local code, and at programs that keel does not know as installers and that ignore the proxy.

## The problem

With [the gate](gate-decisions.md) in place, stopped packages were left in the caches, and an install was judged only by the files that it had opened. So everything rested on the gate's knowledge of folders.
Independent testers then reported 39 ways to run stopped or unlisted code or to lose a file, and 0.4.0 got 16 of them right.

## What each defence holds alone

`tests/installers/test_layouts.py` draws 32 combinations of installer, linker, layout, option order, start and cache. With seed 1, one run each:

| Code | Cases that fail | How |
|---|---|---|
| Before this change | 6 | |
| All three | 0 | |
| Without the eviction | 0 | |
| Without the judgement at an install's end | 2 | Exit 0 over a kept package, in a linked or renamed folder of modules |
| Without the gate's verdicts on files | 13 | The code ran, from a kept tree or a script's own cache. No install exited 0 over it |

So the exit code rests on one defence only in unusual layouts. Running what is already installed rests on the gate alone, since keel deletes nothing that a command did not write.
No drawn case needed the eviction while the other two held. The test's packages have no install scripts, which pnpm would run in a renamed folder before the gate knows that folder.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What leaves a cache | All of it: running tools break, and every stop makes the fleet's caches cold. All but the description, so that the gate sees the attempt: once a hold ends, that hollow package would install | The package's own entries, found by name or by size. pnpm loses only its row of the index, where 0.4.0 dropped the whole index |
| A bundled package | Recording its carriers, as 0.4.0 did | The npm caches are emptied but for unaffected tools, since that is rare |
| An installer without the proxy | Vetting what it leaves, which comes after its build scripts. Giving it the variables, for which a paused process has no room | Refusing its start |
| Why an offline install failed | Judging its lockfile first, which refuses packages that it leaves out | After a failure, naming what a stop has taken out. That sets the exit code only if the call or its project names the package |

The rejected options were reasoned about, and not built. The time that this change costs was not measured.

## What went wrong on the way

- Following every rename led into uv's cache, where keel then marked a cached wheel as installed, and afterwards took it for foreign. It also blamed an install for a tree that was moved away before it began.
- keel's own shim is a Python with `pip` among its arguments, and was taken for the installer.
- With its cache cold, Yarn 1 read its offline mirror, was denied, and deleted the file. The warm cache had hidden that.
- Downloads that had come from the cache now met the proxy, which exposed an old bug: an installer by its path kept its own exit code.
- I took the presence of keel's variables for the presence of its proxy. In 13 of 24 trials with `NO_PROXY` or unset variables, an unlisted package was installed.

## What it costs

- After a hold ends, its package has to be downloaded again.
- pnpm 10 cannot remove another package while a stopped one is locked, as pnpm 12 already could not.
- An install of listed packages below `env -i`, or with its source in `NO_PROXY`, is refused.
- mkdir and rename stay paused, so they can still fail with EINTR. The gate learns from them what an unknown installer has laid, and where a project has gone.

## Valid work that stays refused

An independent tester named five tests that ask for less valid work than before. Each was looked at again.

| Work | Why it is not back |
|---|---|
| uv or Poetry below `env -i`, leaving out a stopped package | It would download past the catalog, and the gate cannot give a started program its proxy back. Letting uv start with `--offline` was tried: it then installed a wheel that the catalog lacks from the user's cache |
| An offline install right after a hold has ended | The hold took the package out of the cache. Keeping it there gives up the first defence, and a copy set aside would need its rows in each installer's index put back |
| A Python that the kernel hides | [No way to see it is safe](open/run-worker-that-drops-root-is-denied.md) |
| pnpm 10 removing another package while a stopped one is locked | It fetches what its store lacks, and the stop took that out. Removing or updating the stopped package works |
| Committed sources in a node_modules that are not `private` | They look just like a committed copy of the release, whose bytes no mirror gives out for a comparison |

`bun remove other` in a workspace can exit 0 beside a stopped package. That stays so: a removal is no install, and the gate denies the package's files.
