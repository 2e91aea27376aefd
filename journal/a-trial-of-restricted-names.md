# A trial of restricted names, and an incident

An independent tester used `keel restrict` and the incident tools from the manual, starting at 02bbc1ed. All ran as processes on one busy machine, with made-up packages, so this has no timings of installs.
The main cluster had three replicas, four mirrors in two regions, intake with a local upstream, and a gateway. The tools were pip, uv, npm, pnpm, Yarn 4, Maven, Cargo, Go and crane.

## What was found

| Kind | What | Fix |
|---|---|---|
| Leak and outage | Nodes of 0.5.0 saved a restriction and enforced nothing. Once they were upgraded, every machine of 0.5.0 refused every package, and `--lift` was refused | b5e14945 |
| Hang | A name that was closed after its proof came made the client [loop for ever](bugs/restrict-during-a-lookup-spins-for-ever.md) | 37f8fed1 |
| Leak | `cargo/acme-pay-` left the crate `acme_pay_x` open, and other such names were called absent and sent upstream | 021d6bc2 |
| Leak of a name | A token with a prefix tried to revoke a shared base layer. The refusal named the restricted image that had it too | 021d6bc2 |
| Lost write | Four `keel restrict` ran at once with `KEEL_CONFIG`. All exited 0, and three prefixes were restricted | 03c3bd48 |
| Wrong answer | After a restore from a backup alone, and before `keel admin resend`, `keel restrict` listed a later prefix that was not in force | 03c3bd48 |
| Lost stop | In a merge, a publisher's release [ended someone else's hold](bugs/merge-lets-publisher-end-anothers-hold.md). Shown by a test of the merge, not on a cluster | See there |
| Leak | A publisher's own program can [open restricted bytes by their digest](bugs/restrict-publisher-opens-bytes-by-digest.md) | Fixed in 0.6.1 |
| Valid work refused | One restricted row in a vendor's list left `keel who` with no answer, and `keel revoke` with no search for bundled copies | e6b17537 |
| Wrong advice | A refused install told the user to choose another version | 021d6bc2 |

Each fixed case was run again, and held. Smaller things that are open are in [restricted-names](restricted-names.md#left-open), and here:

- `keel log` shows the whole setting, with the tokens' ids. An auditor cannot read from it who gained or lost a right.
- A waiver of a restricted package, by a token that may not read it, takes effect but says "Still held".
- `keel who --installed --after-stop` said that a machine "fetched it and reported no install". It had downloaded a package that bundles the stopped one, and had reported the refusal.

## What held

- **Routes.** A token without the right got no bytes, metadata or names from 38 paths of the gateway, either page, `keel list`, `log`, `review`, `who`, `status`, `prune`, `delete`, `policy show`, `import` or `/metrics`.
  Nor did it by digest, for held and deleted versions too, or by mounting a layer or pushing a manifest that names one. A layer that an open image shares stayed readable.
- **Warm state.** A `KEEL_HOME` that a rightful token or job identity had used refused the next token. A shared cache got only open files, among them one that bundles a restricted package. A machine in the site of a rightful peer was refused.
  Copies stay in such a home, as the manual says: Yarn resolved from metadata that it had cached, and `taken-out` kept what pnpm had linked.
- **Withdrawal.** A machine whose only mirror was cut off went on installing for 67 s, and was refused at 74 s. With one mirror paused, the next install and the gateway refused at once.
- **A lagging mirror.** With a cut-off mirror named first, a token that had just been allowed could read, and so could one that had just been issued.
- **Changes under load.** One token's right was given and taken back in a loop for 50 s. Its 140 installs each succeeded or said "restricted". A rightful reader's 22 installs and 122 downloads through the gateway all succeeded.
- **The rules.** The contractor, longer and shorter prefixes, and a publisher's own hold worked as the manual says.
- **Restores.** Changes that came after the backup were kept through the mirrors, or put back by `keel admin resend`.

## The incident

A vendor's CSV had a version, a range, two restricted packages, a package that nobody used and a row for NuGet. Five machines had installed one of them, and a sixth had through the gateway. One had it only inside a restricted package.
One mirror was killed and another paused before the revocation.

1. `keel revoke --from` saved all five rows of keel's ecosystems, by a token that could not read two of them. It named the two mirrors that lagged.
2. `keel who --installed` named two machines, and called the answer incomplete. With the mirrors back it named all five, the gateway's download and the time that the killed mirror lacked.
3. `--after-stop` listed no install, and the two machines that had been refused since. One machine's update showed as `GONE`.
4. `keel check` exited 3 in every affected folder. Without the right it says "restricted", and not "revoked".
5. A policy then held a restricted package for its licence and another for an advisory. Neither name showed to a token without the right.

## Not tried

TLS, object stores, webhooks, a person's sign-in, the pages in a browser (only their JSON), images from an upstream, Bun, Gradle, and a cluster whose nodes run different releases.
