# Environments that link into PDM's cache

## The problem

With `install.cache`, PDM unpacks each wheel into `packages/NAME.whl.cache` in its cache, and an environment's files are symbolic links to that.
`keel run` moves the cache into `KEEL_HOME`, among those of the programs that keel does not know, and any stop erases them all.

From the source of PDM 2.30.1: no variable sets `install.cache` or its method. PDM gets the wheel first, and then reuses any folder of the same file name, without comparing.
It resolves the folder's path before it links, and notes each `.dist-info` that links there in `.referrers`.

## Options

None but the last was built.

- **Treat the cache as known, and take only the stopped wheel out.** This was the proposal. But the whole cache also goes at a stop by digest alone, a lost record, a stop for commands without a gate,
  and the disk budget. Sparing the folder there keeps a revoked wheel's files where PDM would take them for a later wheel of that name.
- **Replace the links with copies before erasing.** The agent would write into projects, which it may not even see.
- **Make PDM copy, by patching it from `sitecustomize`.** That rests on a private function, and misses a PDM under `-I`.
- **Chosen: `packages` is a link to a folder outside the caches.** Environments link to the real folder. Every erasure stays as it is, removes the link, and makes one to a new, empty folder.
  Nothing in an old folder can be installed again, and no environment changes, as if PDM had copied.

Below the gate PDM now copies after all, since links [shared edits](bugs/run-pdm-edit-reaches-next-install.md), and the gate's hook also runs under `-I`. The link remains for commands without the gate.

## What is removed later

A wheel in an old folder goes once no command runs, if it has no referrer, or each is gone from a `site-packages` that still exists. A project that is out of sight may have been moved, or be another container's.
Its wheels go only when the disk budget is passed, by the rule of `pdm cache clear packages`. Wheels that environments use do not count towards the budget.

Links that 0.5.0 had PDM make lead through the cache. They work until the next stop, so the changelog says to install those again.

## What went wrong

The first version listed these folders with `Path.glob`, which raises if one goes meanwhile. So measuring the caches could fail while the agent removed unused ones. A test of the disk budget failed once in a full run.
