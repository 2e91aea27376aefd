# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries are not updated as the code changes, so
[the manual](../README.md#documentation) and [the specifications](../spec/README.md) say what holds today. A mark in bold names the later entry that replaced all or part of a decision.

[`bugs/`](bugs/) has a note on each fixed bug, and [`open/`](open/) one on each [known issue](../README.md#known-issues). Every new entry needs a line here.

## The catalog and freshness

- [shape-of-the-metadata](shape-of-the-metadata.md): One Merkle map under a TUF timestamp, so that a client proves only what it needs.
- [map-against-log](map-against-log.md): The Merkle map, measured against a log with a revocation bitmap.
- [freeze-and-rollback](freeze-and-rollback.md): How a client resists a mirror that replays old metadata.
- [pushing-against-polling](pushing-against-polling.md): Beats are pushed, not polled.
- [colliding-keys](colliding-keys.md): Names whose hashes collide may share a key.
- [physical-deltas](physical-deltas.md): The log carries changed leaves, not operations.
- [audit-log](audit-log.md): The audit log lives in the catalog.
- [saved-root](saved-root.md): A saved root counts only by a chain from the configured one.
- [contradicting-beats](contradicting-beats.md): A client remembers beats that contradict each other.
- [confirming-a-beat](confirming-a-beat.md): How a client confirms that a beat is current before it says "unlisted".
- [whose-configuration-counts](whose-configuration-counts.md): The machine's configuration wins over the working folder's.

## Clocks

- [clocks](clocks.md): Clients ask for a signed time. **Partly replaced** by [time-from-nearby](time-from-nearby.md) and [what-a-clock-may-say](what-a-clock-may-say.md).
- [time-from-nearby](time-from-nearby.md): Signers in each region tell the time.
- [what-a-clock-may-say](what-a-clock-may-say.md): What a client may conclude from its own clocks. **Partly replaced** by [one-answer-for-each-install](one-answer-for-each-install.md).
- [one-answer-for-each-install](one-answer-for-each-install.md): Every install needs an answer that was asked for after it began. **Partly replaced** by [a-signed-time-for-each-install](a-signed-time-for-each-install.md).
- [a-signed-time-for-each-install](a-signed-time-for-each-install.md): That answer must be a signed time.
- [clocks-and-tokens](clocks-and-tokens.md): Wrong clocks and short-lived tokens.
- [unusual-machines](unusual-machines.md): Machines whose clock is outside the certificates' dates, and other odd ones.

## Consensus and replicas

- [why-several-machines](why-several-machines.md): Five replicas, not one.
- [own-consensus](own-consensus.md): Our own Raft, with one entry in flight.
- [recovery-rule](recovery-rule.md): A restarted replica catches up before it votes.
- [recovery-without-a-person](recovery-without-a-person.md): A marker in `/dev/shm` shows that a disk is current.
- [missed-time](missed-time.md): A replica whose machine was paused recovers as after a restart.
- [stepped-clocks](stepped-clocks.md): Clocks that are all put right are told from missed time.
- [room-for-an-entry](room-for-an-entry.md): The leader proposes nothing that a majority has no room for.
- [origin-bytes](origin-bytes.md): A publish's bytes travel beside the log.
- [dialback-between-replicas](dialback-between-replicas.md): Replicas confirm each other at their listed addresses.
- [routing-around-cut-links](routing-around-cut-links.md): Replicas relay for each other, and move the lead to a central one.
- [slow-replicas](slow-replicas.md): Slow disks and links among the replicas.
- [slow-disks-and-busy-cores](slow-disks-and-busy-cores.md): Keeping a leader on slow disks and busy cores.
- [replicas-that-differ](replicas-that-differ.md): Replicas with other software, other addresses or no data.
- [last-leads-of-the-authority](last-leads-of-the-authority.md): Smaller faults of the authority, found by reading.

## Writes

- [large-writes](large-writes.md): Making imports and bulk revocations fast.
- [pending-revocations](pending-revocations.md): A huge revocation is saved in a second trie before its entries are rewritten.
- [bursts-of-revocations](bursts-of-revocations.md): Where the time of 500 revocations at once goes.
- [bounding-a-planning-step](bounding-a-planning-step.md): Bounding the leader's work for one step.
- [long-writes](long-writes.md): Writes that take several versions.
- [whole-publishes](whole-publishes.md): A publish is saved whole or not at all.
- [importing-a-folder](importing-a-folder.md): Making `keel import` of a folder faster.
- [late-and-repeated-writes](late-and-repeated-writes.md): A late or repeated write undoes no later decision.
- [dating-a-command](dating-a-command.md): Finding the catalog's version at a command's start. **Replaced** by [a-write-says-what-it-has-seen](a-write-says-what-it-has-seen.md).
- [a-write-says-what-it-has-seen](a-write-says-what-it-has-seen.md): A write names the version that it acts on.
- [overtaken-commands](overtaken-commands.md): Commands whose answer depended on others' work meanwhile.

## Stops, policy and deleting

- [one-verdict-and-owned-holds](one-verdict-and-owned-holds.md): One function gives every verdict, and each hold has an owner. **Partly replaced** by [what-a-stop-covers](what-a-stop-covers.md).
- [what-a-stop-covers](what-a-stop-covers.md): What a stop covers, and who can end it.
- [stopping-bytes-by-a-late-digest](stopping-bytes-by-a-late-digest.md): Digests that arrive after a stop, or that upstream only states.
- [stopping-every-copy](stopping-every-copy.md): A stop reaches its bytes under every name.
- [keeping-an-advisory-whole](keeping-an-advisory-whole.md): The catalog keeps all of an advisory's ranges.
- [advisories-on-snapshots](advisories-on-snapshots.md): An advisory that names a Maven snapshot.
- [reading-vendors-tables](reading-vendors-tables.md): Reading a vendor's table of targets.
- [policy](policy.md): The policy's objections are holds.
- [what-pruning-may-take](what-pruning-may-take.md): Pruning takes only what is shown to be superseded or replaceable.
- [deleting](deleting.md): Deleting is a mark on an entry, and the bytes are freed later.

## Storage

- [blob-store](blob-store.md): One blob store, with pack files and a SQLite index.
- [durable-first](durable-first.md): The blob store confirms nothing before its sync.
- [damage-under-lmdb](damage-under-lmdb.md): Six bugs behind one rare failure with flipped bits.
- [unwritable-catalog](unwritable-catalog.md): A damaged catalog that can be read and not written.
- [erasing-by-tombstone](erasing-by-tombstone.md): A replica erases at once only what has a tombstone.
- [object-stores](object-stores.md): Files go to object stores by way of the replicas' disks.
- [two-real-copies](two-real-copies.md): A replica drops a file only on evidence of two copies.
- [a-stores-answers](a-stores-answers.md): Only S3's own answer to a call counts.
- [stores-that-are-slow-or-odd](stores-that-are-slow-or-odd.md): Object stores that are slow or unlike Amazon's.
- [one-disk-budget](one-disk-budget.md): One disk budget for all of a machine's caches.

## Backups, restores and upgrades

- [how-settings-merge](how-settings-merge.md): Each group of settings has a rule for merging, and restrictions and rules merge one by one.
- [lost-history](lost-history.md): A mirror's beat proves lost history, and the authority stops signing.
- [never-lose-by-recovering](never-lose-by-recovering.md): Backups, restores and repairs that lose nothing.
- [what-an-older-copy-may-decide](what-an-older-copy-may-decide.md): What an old backup or copy of the folder may decide.
- [what-a-restore-cannot-bring-back](what-a-restore-cannot-bring-back.md): Files whose bytes a restore lacks. **Partly replaced** by [a-restore-starts-a-new-cluster](a-restore-starts-a-new-cluster.md).
- [a-restore-starts-a-new-cluster](a-restore-starts-a-new-cluster.md): A restore starts a new epoch, into which old catalogs are merged.
- [one-rule-for-merges](one-rule-for-merges.md): One rule for merging two histories.
- [format-2](format-2.md): The leader migrates the catalog by ordinary deltas.
- [catalog-format-5](catalog-format-5.md): A new format begins once every replica reads it. **Replaced** by [finishing-an-upgrade](finishing-an-upgrade.md).
- [finishing-an-upgrade](finishing-an-upgrade.md): A new format begins only when the operator says so.

## Operating, tokens and signing in

- [changing-a-running-cluster](changing-a-running-cluster.md): Changing keys, tokens and members while installs go on.
- [the-operators-folder](the-operators-folder.md): Keeping the operator's folder and the catalog in step.
- [applying-a-topology](applying-a-topology.md): `keel deploy --apply` makes only the changes in the file.
- [mirrors-that-join](mirrors-that-join.md): Mirrors that join with a token.
- [a-publishers-token](a-publishers-token.md): How a publisher finds the replicas. **Partly replaced** by [where-a-whole-token-goes](where-a-whole-token-goes.md).
- [where-a-whole-token-goes](where-a-whole-token-goes.md): Where a token that can write may be shown. **Partly replaced** by [dialback-between-replicas](dialback-between-replicas.md).
- [what-a-prefix-limits](what-a-prefix-limits.md): What a token's prefix limits.
- [short-lived-tokens](short-lived-tokens.md): Short-lived tokens from OpenID Connect.
- [what-the-leader-checks](what-the-leader-checks.md): The leader's checks, such as that a job's rule names its owner.
- [reading-with-an-identity](reading-with-an-identity.md): Mirrors verify a job's identity themselves.
- [whose-word-admits-a-caller](whose-word-admits-a-caller.md): Who may admit a caller that verifies no beat.
- [restricted-names](restricted-names.md): Who may read which names, and a publisher's own hold.

## Incident tools and the gateway

- [who-fetched-it](who-fetched-it.md): Mirrors record downloads cheaply, and search them slowly.
- [gaps-in-the-access-log](gaps-in-the-access-log.md): When `keel who` may call its answer complete.
- [install-reports](install-reports.md): Machines report what they install.
- [what-complete-needs](what-complete-needs.md): What a report has, when it is sent, and what is only unsure.
- [following-an-incident](following-an-incident.md): The web page for incidents.
- [what-the-page-may-claim](what-the-page-may-claim.md): What that page may call allowed or stopped.
- [webhooks](webhooks.md): Webhooks, with their secrets sealed for the replicas.
- [the-gateway](the-gateway.md): The gateway serves the agent's routes to other machines.
- [watching-a-gateway](watching-a-gateway.md): A gateway reports its health through a mirror.
- [the-page-for-developers](the-page-for-developers.md): The gateway's page, and people's own tokens.

## Mirrors

- [mirror-speed](mirror-speed.md): Following a mirror's bottleneck.
- [mirror-under-load-and-faults](mirror-under-load-and-faults.md): Staying quick when peers freeze and clients crowd in.
- [owners-against-caching-alone](owners-against-caching-alone.md): Each file has owners in a region.
- [relays](relays.md): Two mirrors in each region follow the replicas.
- [misses-on-every-core](misses-on-every-core.md): Every worker fetches misses.
- [hedging-misses](hedging-misses.md): A slow source of a miss gets a second one beside it.
- [sending-files-ahead](sending-files-ahead.md): Mirrors fetch new and popular files ahead of demand.
- [a-large-file-for-a-whole-region](a-large-file-for-a-whole-region.md): One large file for a whole region at once.
- [small-files-on-a-full-link](small-files-on-a-full-link.md): Small files over a saturated link.
- [mirrors-that-keep-serving](mirrors-that-keep-serving.md): Cases in which a mirror could have served and did not.
- [bounded-connections](bounded-connections.md): Limits on what a caller can hold of a node.
- [memory-of-many-connections](memory-of-many-connections.md): The memory that many connections take.
- [what-a-mirror-spends](what-a-mirror-spends.md): The CPU of an idle mirror.
- [an-empty-mirror-at-twenty-million](an-empty-mirror-at-twenty-million.md): Filling an empty mirror with 20 million files.

## Overload

- [overload-that-feeds-itself](overload-that-feeds-itself.md): The first collapse, and serving the newest callers first. **Partly replaced** by [one-good-mirror-of-120](one-good-mirror-of-120.md) and [finishing-what-is-begun](finishing-what-is-begun.md).
- [waiting-out-an-overload](waiting-out-an-overload.md): Mirrors queue callers and do not turn them away.
- [serving-the-overdue](serving-the-overdue.md): Serving those who have waited longest, by fixed ages. **Replaced** by [finishing-what-is-begun](finishing-what-is-begun.md).
- [finishing-what-is-begun](finishing-what-is-begun.md): A mirror finishes begun installs before it takes new callers.
- [slow-is-not-stale](slow-is-not-stale.md): A slow fleet must not refuse valid installs.
- [work-that-waiting-causes](work-that-waiting-causes.md): The extra work that waiting clients cause. **Partly replaced** by [a-saturated-mirrors-loop](a-saturated-mirrors-loop.md).
- [a-saturated-mirrors-loop](a-saturated-mirrors-loop.md): Where a saturated mirror's CPU goes.
- [the-servers-last-targets](the-servers-last-targets.md): Overload, bursts, one core, large revocations and imports, each beside its floor.
- [a-host-short-of-cpu](a-host-short-of-cpu.md): Time spent waiting for a core does not count against a mirror.

## The client and its choice of mirrors

- [a-client-without-aiohttp](a-client-without-aiohttp.md): A lighter HTTP client for fetches.
- [spreading-over-mirrors](spreading-over-mirrors.md): Machines spread over their region's mirrors by a hash.
- [one-good-mirror-of-120](one-good-mirror-of-120.md): Finding the one good mirror among 120.
- [searching-by-datagram](searching-by-datagram.md): Clients ask mirrors by UDP which can help.
- [slow-links-and-names](slow-links-and-names.md): Slow links and slow name servers. **Partly replaced** by [slow-and-partial-reach](slow-and-partial-reach.md).
- [slow-and-partial-reach](slow-and-partial-reach.md): Slow links, partial reach and wrong dates, looked at again.
- [one-connection](one-connection.md): One connection for an install, not 18.
- [tracing-the-slowest-installs](tracing-the-slowest-installs.md): What held up the slowest installs.
- [one-policy-for-choosing](one-policy-for-choosing.md): One policy without I/O chooses mirrors.
- [one-dial-for-an-install](one-dial-for-an-install.md): Removing needless dials and CPU from an install.
- [the-clients-targets](the-clients-targets.md): Each target of a cold install, beside its floor.
- [round-trips-to-another-region](round-trips-to-another-region.md): Fewer round trips when an install has to use another region.
- [company-networks](company-networks.md): Proxies and failing name servers.
- [a-cache-for-the-host](a-cache-for-the-host.md): A shared folder supplies bytes, and never a verdict.
- [a-swarm-for-each-site](a-swarm-for-each-site.md): A site's machines take large files from each other.
- [the-self-contained-client](the-self-contained-client.md): A client archive that needs nothing of the machine.

## Intake and names

- [bringing-packages-in](bringing-packages-in.md): Public packages are admitted on demand.
- [acting-on-others-word](acting-on-others-word.md): Stopping packages on an upstream's or a feed's word.
- [passing-on-what-upstream-said](passing-on-what-upstream-said.md): Upstream's page is stored as one blob.
- [believing-an-absence](believing-an-absence.md): Intake signs that upstream lacks something. **Partly replaced** by [absence-and-takedowns](absence-and-takedowns.md).
- [absence-and-takedowns](absence-and-takedowns.md): Telling absence from an outage or a takedown.
- [new-releases-and-removals](new-releases-and-removals.md): Seeing new releases and removals in time.
- [sparing-upstreams](sparing-upstreams.md): Feeds of changes replace most polling.
- [sharing-work-in-rounds](sharing-work-in-rounds.md): A caller shares only work that began after it came.
- [files-by-address](files-by-address.md): Upstreams that list no files.
- [what-intake-cannot-assume](what-intake-cannot-assume.md): What intake and `keel import` cannot assume of a registry.
- [what-intake-has-saved](what-intake-has-saved.md): What intake may conclude from its own copy of the catalog.
- [others-names-and-records](others-names-and-records.md): Reading names and advisories by their own rules.
- [one-source-for-each-project](one-source-for-each-project.md): Each project has one source. **Partly replaced** by [vouching-for-namesakes](vouching-for-namesakes.md).
- [vouching-for-namesakes](vouching-for-namesakes.md): An index must vouch for what is served in its name. **Partly replaced** by [passing-on-another-index](passing-on-another-index.md).
- [passing-on-another-index](passing-on-another-index.md): An index that is no upstream answers for itself.
- [which-names-an-upstream-has](which-names-an-upstream-has.md): The operator lists an upstream's names. **Partly replaced** by [whose-name-it-is](whose-name-it-is.md).
- [whose-name-it-is](whose-name-it-is.md): Only a publish or the operator says whose a name is.
- [comparing-without-admitting](comparing-without-admitting.md): Comparing with upstream's file without admitting it.
- [leads-about-names](leads-about-names.md): Smaller doubts about names and absence.
- [own-builds-beside-upstreams](own-builds-beside-upstreams.md): Your own builds beside upstream's releases.

## `keel install`

- [install-pipeline](install-pipeline.md): Unpacking beside the download, under one verdict.
- [npm-and-pnpm-trees](npm-and-pnpm-trees.md): Making npm's and pnpm's trees without them.
- [laying-out-python](laying-out-python.md): Making uv's and pip's environments without them.
- [unpacking-hostile-archives](unpacking-hostile-archives.md): Unpacking hostile archives.
- [reading-odd-tarballs](reading-odd-tarballs.md): Reading odd tarballs as installers do.
- [linking-and-edits](linking-and-edits.md): Trees link to the store, and every byte is checked. **Partly replaced** by [spare-folders](spare-folders.md) and [tarballs-as-the-store](tarballs-as-the-store.md).
- [derived-forms](derived-forms.md): A form of each package that is cheaper to unpack: not built.
- [spare-folders](spare-folders.md): The agent prepares a spare copy for the next install.
- [unpacking-and-placing](unpacking-and-placing.md): Native loops for unpacking and placing files. **Partly replaced** by [tarballs-as-the-store](tarballs-as-the-store.md).
- [tarballs-as-the-store](tarballs-as-the-store.md): Tarballs are stored as they came.
- [the-native-pass](the-native-pass.md): So are wheels, which are unpacked in one native pass.
- [bytecode-made-once](bytecode-made-once.md): The store keeps Python's bytecode.
- [the-start-of-an-install](the-start-of-an-install.md): Shortening the time before the first request. **Partly replaced** by [the-first-request](the-first-request.md).
- [the-first-request](the-first-request.md): The first file's arrival, and one round trip in the agent.
- [scripts-without-a-second-install](scripts-without-a-second-install.md): keel runs npm's and pnpm's install scripts itself.
- [building-beside-the-download](building-beside-the-download.md): keel builds Python packages during the download.
- [round-trips-of-a-build](round-trips-of-a-build.md): Fewer round trips in builds and scripts.
- [around-the-scripts](around-the-scripts.md): Less waiting before and after install scripts, and each target of an install.
- [what-may-stay-in-a-tree](what-may-stay-in-a-tree.md): What may stay in a tree, and what keel may delete.
- [sequences-of-installs](sequences-of-installs.md): Installs that overlap, or follow a kill.
- [what-installers-keep](what-installers-keep.md): What installers keep, and what they would build.
- [what-scripts-leave](what-scripts-leave.md): What scripts and builds leave in pnpm's tree. **Partly replaced** by [only-what-is-known](only-what-is-known.md).
- [what-has-made-a-build](what-has-made-a-build.md): An installed build ends with a stop of anything that may have made it.
- [taking-a-commit-back](taking-a-commit-back.md): A refusal or a failed build after the commit puts the old tree back.
- [only-what-is-known](only-what-is-known.md): Any unknown setting sends the install to its installer.
- [as-the-installers-do](as-the-installers-do.md): Where `keel install` differed from its installer.
- [what-verified-means](what-verified-means.md): What "Verified" means. **Partly replaced** by [taking-leftovers-out](taking-leftovers-out.md).
- [taking-leftovers-out](taking-leftovers-out.md): Stopped packages that nothing needs are removed.
- [unknown-origin](unknown-origin.md): Packages of unknown origin are refused.

## `keel check`

- [checking-a-folder](checking-a-folder.md): Searching a folder, and saying what was not read.
- [one-reader-for-each-format](one-reader-for-each-format.md): One reader for each format.
- [check-all-clears](check-all-clears.md): When the check may exit 0.
- [what-the-check-knows](what-the-check-knows.md): An unknown format makes the check incomplete.
- [what-the-check-clears](what-the-check-clears.md): When a release without a hash is cleared.

## The agent and its proxy

- [finding-the-agent](finding-the-agent.md): Knowing which agent is ours, and who calls it.
- [answering-for-every-host](answering-for-every-host.md): The agent is a proxy that ends TLS. **Partly replaced** by [one-mechanism-for-any-command](one-mechanism-for-any-command.md).
- [one-mechanism-for-any-command](one-mechanism-for-any-command.md): Every command gets the proxy, which asks the kernel who is calling.
- [passing-on-requests](passing-on-requests.md): The proxy decides for each request, not each connection.
- [settings-for-each-command](settings-for-each-command.md): Each command keeps its own configuration.
- [streamed-downloads](streamed-downloads.md): Checking downloads that are never saved.
- [commands-in-an-outage](commands-in-an-outage.md): Commands start without fresh metadata, and installs are denied. **Partly replaced** by [the-gates-third-answer](the-gates-third-answer.md).

## The gate

- [gate-decisions](gate-decisions.md): What the gate denies. **Partly replaced** by [three-defences](three-defences.md).
- [the-gates-third-answer](the-gates-third-answer.md): What the gate does when it has no verdict.
- [the-gates-loop](the-gates-loop.md): The gate's loop and processes.
- [deleting-the-forecasts](deleting-the-forecasts.md): The gate replaces hooks, leases and predictions of what an installer takes. **Partly replaced** by [three-defences](three-defences.md) and [private-caches-for-builds](private-caches-for-builds.md).
- [javascript-below-the-gate](javascript-below-the-gate.md): npm, pnpm, Yarn and Bun without hooks.
- [builds-below-the-gate](builds-below-the-gate.md): Cargo, Go, Maven and Gradle without hooks. **Partly replaced** by [private-caches-for-builds](private-caches-for-builds.md).
- [stops-during-a-build](stops-during-a-build.md): A build that has read a package fails when that is stopped.
- [three-defences](three-defences.md): Clean caches, a check at the end, and the gate.
- [restarting-paused-calls](restarting-paused-calls.md): A library restarts the calls that a signal interrupts.
- [verdicts-in-shared-memory](verdicts-in-shared-memory.md): Programs read the gate's verdicts from shared memory.
- [settings-at-exec](settings-at-exec.md): The gate gives a program its settings as it starts.
- [a-hook-without-pythonpath](a-hook-without-pythonpath.md): keel leaves `PYTHONPATH` alone.
- [setting-up-shells](setting-up-shells.md): How `keel setup` edits start-up files.
- [handing-installers-over](handing-installers-over.md): A shell's installers hand themselves to `keel run`. **Partly replaced** by [shells-below-the-gate](shells-below-the-gate.md).
- [shells-below-the-gate](shells-below-the-gate.md): A `keel setup` shell is below the gate.

## `keel run` before the gate

- [routing-javascript-installers](routing-javascript-installers.md): Routing npm, pnpm and Yarn to the agent. **Partly replaced** by [javascript-below-the-gate](javascript-below-the-gate.md).
- [vetting-each-installer](vetting-each-installer.md): Hooks check each installer as it starts. **Replaced** by [one-mechanism-for-any-command](one-mechanism-for-any-command.md) and [deleting-the-forecasts](deleting-the-forecasts.md).
- [hooks-that-scripts-replace](hooks-that-scripts-replace.md): Leased files as hooks that scripts cannot replace. **Replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [pausing-at-the-loader](pausing-at-the-loader.md): A leased library pauses each program. **Replaced** by [the-gates-loop](the-gates-loop.md).
- [watching-descendants](watching-descendants.md): Watching a command's descendants through `/proc`. **Replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [vetting-what-was-refused](vetting-what-was-refused.md): A later hook for installers that were refused. **Replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [what-is-handed-on](what-is-handed-on.md): What one command hands on to an installer. **Partly replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [seeded-wheels](seeded-wheels.md): A hook checks the pip that comes with Python. **Replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [scripts-of-installed-packages](scripts-of-installed-packages.md): Predicting which install scripts a command runs. **Replaced** by [javascript-below-the-gate](javascript-below-the-gate.md).
- [judging-what-is-left](judging-what-is-left.md): Refusing beforehand, and checking afterwards. **Partly replaced** by [deleting-the-forecasts](deleting-the-forecasts.md).
- [builds-that-escape](builds-that-escape.md): A second hook for each build tool. **Replaced** by [builds-below-the-gate](builds-below-the-gate.md).
- [valid-builds](valid-builds.md): Valid builds that those hooks refused. **Partly replaced** by [unused-stops-in-maven](unused-stops-in-maven.md) and [builds-below-the-gate](builds-below-the-gate.md).

## Installers' caches, and the cost of `keel run`

- [what-the-vetted-folder-holds](what-the-vetted-folder-holds.md): What the private caches may hold.
- [restored-private-caches](restored-private-caches.md): What a job restores into the private caches. **Partly replaced** by [three-defences](three-defences.md).
- [private-caches-for-builds](private-caches-for-builds.md): What an installer may take from a cache.
- [pdms-linked-packages](pdms-linked-packages.md): Environments that link into PDM's cache.
- [letting-uv-link](letting-uv-link.md): uv links from a second cache.
- [filling-npms-cache](filling-npms-cache.md): keel fills npm's cache before npm asks.
- [python-install-waits](python-install-waits.md): What a Python install waits for.
- [what-the-wrapper-costs](what-the-wrapper-costs.md): The time that `keel run` added to uv and pnpm.
- [laying-before-the-installer](laying-before-the-installer.md): Making the tree before its installer runs.
- [what-a-request-costs](what-a-request-costs.md): What one request under `keel run` costs.
- [what-an-installer-waits-for](what-an-installer-waits-for.md): What an installer still waits for.
- [each-installer-beside-its-floor](each-installer-beside-its-floor.md): Each installer's time under `keel run`, beside its floor.

## Maven, Cargo, Go, images and plain files

- [routing-maven-and-gradle](routing-maven-and-gradle.md): The agent as the JVM's proxy.
- [unused-stops-in-maven](unused-stops-in-maven.md): A stopped version that a build does not use fails nothing.
- [cleaning-maven-repositories](cleaning-maven-repositories.md): Noticing that a job has cleaned its Maven repository. **Replaced** by [builds-below-the-gate](builds-below-the-gate.md).
- [cargo](cargo.md): Cargo's home of links, and its cold build. **Partly replaced** by [builds-below-the-gate](builds-below-the-gate.md).
- [cold-builds-of-cargo-and-gradle](cold-builds-of-cargo-and-gradle.md): What cold builds of Cargo and Gradle cost.
- [go-modules](go-modules.md): A stopped Go module's `go.mod` stays in use.
- [plain-files](plain-files.md): Plain files, and formats without installers.
- [images-in-the-catalog](images-in-the-catalog.md): An image as a graph of entries. **Partly replaced** by [stops-of-images](stops-of-images.md).
- [stops-of-images](stops-of-images.md): A stop reaches all of an image, at any size.
- [copies-of-images](copies-of-images.md): Copies of an image that have another manifest.
- [unpacked-digests](unpacked-digests.md): The leader records each layer's unpacked digest as it enters.
- [pulling-a-layer](pulling-a-layer.md): The speed of a cold pull.
- [container-starts](container-starts.md): A runtime hook keeps a stopped image from starting. **Partly replaced** by [identifying-images](identifying-images.md).
- [identifying-images](identifying-images.md): A container whose image is not known does not start.
- [copying-from-stopped-images](copying-from-stopped-images.md): Wrappers refuse to copy files out of a stopped image.
- [docker-behind-the-agent](docker-behind-the-agent.md): Docker gets nothing to fall back to.

## Testing, measuring and the project

- [replaying-faults](replaying-faults.md): Faults are injected outside the product.
- [faults-with-real-processes](faults-with-real-processes.md): What real faults found that imitations had not.
- [independent-check](independent-check.md): A checker that shares no code with the product.
- [measuring-the-real-client](measuring-the-real-client.md): The benchmark runs the real client.
- [a-harness-that-can-be-believed](a-harness-that-can-be-believed.md): Keeping the load generator from distorting its results.
- [a-simulator-of-the-fleet](a-simulator-of-the-fleet.md): A simulator that runs the client's own policy.
- [twelve-real-projects](twelve-real-projects.md): Twelve public projects as the benchmark of installs.
- [timing-the-release](timing-the-release.md): 0.5.0 and 0.6.0 in turns, with every run, and the source's size.
- [quicker-ci](quicker-ci.md): Shortening CI.
- [layered-folders](layered-folders.md): Layers within the largest folders.
- [work-kept-for-later](work-kept-for-later.md): Why 0.5.0 left out unfinished features.
- [settling-the-caveats](settling-the-caveats.md): Each caveat of the manual becomes a fix, a known issue or a limit.
- [following-the-leads](following-the-leads.md): Faults that testers had seen only once.
- [tests-replaced-in-0.6](tests-replaced-in-0.6.md): The tests that 0.6.0 replaced, and why.
- [left-open-after-scale-and-reach](left-open-after-scale-and-reach.md): Open points that have no test.

## Records of checks and runs

- [promises-after-the-wrong-answers](promises-after-the-wrong-answers.md): The promises, checked after the fixes of wrong answers.
- [promises-after-the-main-job](promises-after-the-main-job.md): The promises, checked after the work on speed.
- [promises-after-scale-and-reach](promises-after-scale-and-reach.md): The promises, checked after deleting and install reports.
- [promises-before-0.6.0](promises-before-0.6.0.md): The promises, checked before the release, with deleting, rights and the policy.
- [finds-before-0.6.1](finds-before-0.6.1.md): What independent testers found in 0.6.0 and in its fixes, and the checks that changed.
- [outside-checks-in-0.6](outside-checks-in-0.6.md): Earlier bugs' checks, run on 0.6's code.
- [a-trial-of-the-operators-features](a-trial-of-the-operators-features.md): An independent trial of the operators' features.
- [a-trial-of-restricted-names](a-trial-of-restricted-names.md): An independent trial of restricted names, and of an incident.
- [a-trial-of-builds-and-installs](a-trial-of-builds-and-installs.md): An independent trial of builds, installers and the wrappers of containers.
- [faults-on-fifteen-machines](faults-on-fifteen-machines.md): Faults on 15 machines.
- [a-thousand-machines](a-thousand-machines.md): What a run on 1,000 machines changed.
- [where-the-time-goes](where-the-time-goes.md): The whole fleet's runs, phase by phase.
- [runs-on-many-machines](runs-on-many-machines.md): Two questions for many machines.
- [runs-a-tenth-with-signers](runs-a-tenth-with-signers.md): A tenth of the fleet, with signers and relays.
- [runs-scale](runs-scale.md): Runs at scale.
- [runs-against-the-baseline](runs-against-the-baseline.md): Runs against the baseline.
- [runs-clients](runs-clients.md): Runs of clients.
- [runs-installs](runs-installs.md): Runs of installs.
- [runs-mirror](runs-mirror.md): Runs of a mirror.
- [runs-writes](runs-writes.md): Runs of writes.
- [runs-failover](runs-failover.md): Runs of failover and power cuts.
- [what-the-fixes-cost](what-the-fixes-cost.md): What the fixes of 0.4.0 cost.
- [figures-of-earlier-releases](figures-of-earlier-releases.md): Figures that the manual no longer has.
