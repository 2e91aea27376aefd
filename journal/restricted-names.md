# Restricted names

## The problem

An independent tester found that a contractor's token read every team's code. Refusing requests for a name is not enough: requests have only hashes of names, a proof of absence shows a neighbouring leaf,
a digest fetches its bytes, and a warm client asks nobody. An untested version at 0c57657a closed those routes. But it believed one mirror's "no right", gave all placeholders in one version, and could give no right to an existing token.

## The rule

A name below a restricted prefix is shown, and its bytes are sent, only to a token that has the right. Others hear "restricted", never "absent". One function decides, for nodes, clients and gateways.
It ends at copies that were made earlier, and at guesses, since keys are plain hashes of names. [The specification](../spec/restricted.md) lists every route.

## Options

They were compared by reasoning, and only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| What a proof of absence shows | The hash of every leaf's value | Another hash for every file of every install, and every stored root changes |
| | Concealed leaves, as the audit log has | Restricting would rewrite every file below the prefix |
| | One placeholder beside each project | Chosen, as shelved. It needed a more general check of absence: the path has no split at the first bit where the leaf differs from the prefix |
| How a client learns that it may not read | Unsigned remarks in each proof, as shelved | Restricted files could never be facts, so their readers had no warm installs. One mirror's remark refused a reader |
| | A signed hash of the rules in the beat, and one question for the token's rights | Chosen. The client then judges names itself, absent ones too, and a withheld proof is a wrong answer like any other |
| Whose word the rights are | Proved from the catalog | The first tokens are only in the nodes' files, and an identity's rights depend on checking its signature |
| | Two mirrors', for a refusal | Chosen. Gateways do the same for tokens. A false "yes" gains nothing, since that mirror has the bytes |
| Where `--allow` is kept | In the token's grant | `keel admin resend` would undo it, and a merge keeps either history's grant |
| | In the setting, by name | A later token of that name would inherit it |
| | In the setting, by id | Chosen. Only `client` goes by name, since it is replaced in place |
| While placeholders are being given | Refuse a proof that would show a name | Installs of open packages would wait for the whole of `npm/` |
| | Show it | Chosen. That name was open a moment before, and its bytes are closed from the first version |

## Smaller choices

- The client treats a closed name as a held project. A new state would have to be taught to every place that acts on stops, and one that was missed would pass the file.
- A change of the setting ends all facts with one doubt of 8 bytes. Each machine's next install then proves its files again. Gates and agents already act on such a gap.
- The gateway checks in its exchange, not by a context variable in its client, whose tasks and listings callers share. So its own token needs the right too.
- The log, the review, the search and the page read through a view that lacks the closed leaves, so a new query is filtered without knowing of it.
- A write's outcome is not filtered. A revocation is for good, and its author must see the other names that have the same bytes.
- People's holds have one owner, so a publisher could not simply be let release. Its hold has its pseudonym, which anyone else's hold removes. It is only for a version, since releasing a version of a held project makes an exemption, and that is from every person's hold.

## Measured

One run on a very busy machine, with three replicas in memory and 200,000 projects below `npm/`. `keel restrict npm` returned after 1.5 s, and the last project was refused from then on. The placeholders took 42 s.
A revocation every 0.1 s took 104 ms at the median and 348 ms at most, against 34 and 64 ms at rest.

Where nothing is restricted, an install makes the same requests and gets the same proofs. A beat has 2 more bytes and a hold 1, and a mirror reads one more key for a proof of absence.
Where anything is, an empty home makes one more request, after its first answer. A warm one makes none.

`keel install --no-agent` of 1,000 small packages, nine times each in turn, on a machine with twice as much work as cores. In the last row, 111 of the packages are restricted and the token may read them.
The differences are all within the spread, which could hide a cost of a tenth.

| CPU in ms: median (range) | Client, cold | Client, warm | Mirror, cold | Mirror, warm |
|---|---|---|---|---|
| The commit before 149a694d | 1,042 (887 to 1,277) | 817 (719 to 933) | 33 (22 to 39) | 24 (17 to 33) |
| Nothing restricted | 1,006 (866 to 1,241) | 720 (675 to 985) | 32 (15 to 44) | 22 (16 to 32) |
| Two prefixes restricted | 1,112 (881 to 1,235) | 862 (698 to 941) | 29 (20 to 44) | 24 (17 to 31) |

## What an independent tester found

- A leader of 0.5.0 saved the setting and enforced nothing. Once upgraded, its beats had `access`, which shut out every machine of 0.5.0. I had checked the format only in the new leader. Such settings now travel as an op that the old one does not know.
- A name that was closed between its proof and its verdict made the client loop for ever. The old proof was in doubt, and nobody asked for a new one.
- `cargo/acme-pay-` left `acme_pay_x` open. I had taken the normal form for the registry's own idea of a name, which for crates it is not.
- A revocation by a token with a prefix was refused with the name of a restricted image that shared a layer.
- One restricted row of a vendor's list left `keel who` with no answer, and `keel revoke` with no search for bundled copies, for all the others.
- `keel install`, `keel check` and `keel run` advised another version, as for any hold.

## Two operators at once

The first version read the list, changed it and saved it whole. So of two commands at the same moment, both succeeded and one restriction was gone. The write now carries the list that it has read, and the leader refuses it
if that has changed. The command then says to run it again. It does not retry by itself, since the other change may be about the same prefix.

## Left open

- Go asks for every shorter path of a module. If those are closed, `keel run` names that refusal although the command succeeds.
- `keel import` of a folder, by a token that may not read its names, counts files that were there already as imported.
- A publisher's `keel hold` says that bundled copies could not be looked for, since that takes the scope `revoke` or `audit`.
- A publisher who knows the SHA-256 of restricted bytes can [publish them under an open name](bugs/restrict-publisher-opens-bytes-by-digest.md).
