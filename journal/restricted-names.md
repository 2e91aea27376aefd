# Restricted names

## The problem

An independent tester found that a contractor's token read every team's code. Refusing requests for a name is not enough: a proof of
absence shows a neighbouring leaf, so anyone could walk the catalog, and a digest fetches its bytes.

## The rule

A name below a restricted prefix is shown, and its bytes are sent, only to a token that has it. Others hear "restricted", never "absent".
It ends at copies that were made earlier, and at guesses: keys are plain hashes of names, so a guessed name can be confirmed.

## Options

Only the last was built. The others were rejected on paper, and nothing here was timed.

1. **Commit to the hash of every leaf's value.** A neighbour could then be shown by its hash. It costs every file of every install another hash, and changes every stored root.
2. **Conceal restricted leaves, as lines of the audit log are.** Restricting would rewrite every file below the prefix, over several versions, and each kind of leaf would need a field.
3. **Answer 403.** A status is no evidence, so one mirror could deny any package. It also leaves open how to prove a neighbour absent.
4. **One placeholder beside each project.** It is one small leaf for each project, and no hash changes. It also proves the refusal, so a mirror cannot call an open name restricted.

The fourth needed a more general check of absence. The path used to have to follow the prefix's bits all the way. It is enough that it
has no split at the first bit where the leaf differs from the prefix, since a key with that prefix would have caused one there.

Where nothing is restricted, an install has the same requests and the same proofs. A mirror tests one cached tuple for each request, and reads one more key for a proof of absence.

## Smaller choices

- The client treats a restricted name as a held project. A new state would have had to be taught to some thirty places that act on stops, and one that was missed would pass the file.
- A restriction ends all facts with one doubt of 8 bytes, instead of one for each file. Each machine's next install then proves its files again.
- The gateway checks in its exchange, not by a context variable in the client, whose tasks and listings callers share.
- The log, the review and the page read through a view that lacks the hidden leaves, so a new query is filtered without knowing of it.
- A publisher cannot release. People's holds have one owner, so it could have ended the security team's.

## Left open

All the placeholders of one `keel restrict` go into one version, in one turn of the leader's loop. That has not been tried with a prefix of very many projects, such as all of `npm/`.
A mirror can falsely tell a rightful reader that it lacks the right, and the client does not then ask another.
