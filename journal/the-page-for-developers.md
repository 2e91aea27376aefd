# People's own tokens, and the page for developers

## The problem

A person on a Mac needed a token that an operator had issued from the folder with every replica's key, and leaving the company ended none. A developer could not list packages or learn why one was refused.
An untested page at 0c57657a added those views to the replicas' incident page.

## The rule

The page calls a version allowed only by proofs under a fresh beat, as an install does. It shows a README only while that version installs, and only as text. No gateway can gain the right to revoke.
Looking has nothing admitted, and what is typed into the search reaches no upstream.

## Where the page runs

| Option | Verdict |
|---|---|
| On the replicas, as shelved | They read the catalog directly, so it needs no new request. But every developer would have to reach them, and would share their event loop with the beats |
| **On the gateway** | Developers reach it anyway, and it verifies. It has no catalog, so a mirror searches the names. That answer is unsigned: a lying mirror can hide a name from the list, but cannot change what the page says of a package |

A search reads all names. With 300,000 projects it took 0.21 to 0.36 s, and a page of the plain list 1 to 3 ms (one process, a busy machine, three runs each). "Only those published here" reads a leaf for each name, and took 2.8 to 3.0 s
when it found none, so a page ends after 3 s and the next goes on. A mirror's worker runs one search at a time, in slices. An index of names was not built: it would be another table in the catalog's format.
My first page asked again every 30 s for every view, which would have repeated that search for each open tab. Now only a package's view does.

The shelved reader of READMEs is kept: a process of its own with 60 s and 1 GiB, two at a time. A wheel's is in its metadata, which is a blob of its own, so no large wheel is fetched. Markdown is not rendered, since the page's content policy forbids any way from a string to markup.

## What a gateway's sign-in may do

The gateway writes the page's script, so a stolen gateway can take the token of whoever signs in. It already sees the tokens that publish, but none that revoke.

| Option | Verdict |
|---|---|
| The page makes up only the reading form of a token | An honest page would hold nothing more, but the attacker writes the page |
| The gateway tells the replica to limit the grant | The attacker would not |
| **The replica limits the grant by the redirect address** | The provider binds the code to that address, so a gateway cannot lie about it. Only `/callback` and `/ui` give `revoke` and `audit` |

## How long a token lasts

Pasting settings every day is a burden. I considered renewing the same token, by signing in with its id again. But the catalog forgets a withdrawn sign-in, so its owner's next renewal would revive a stolen copy.
Refresh tokens would have replicas store a provider's secrets. So a token lasts `minutes`, at most a day, and each tool's step with the token replaces the earlier one.

## `keel login` with no token at all

Signing in needs the replicas' addresses, which only a holder of a token could ask for. `public.toml` now names them where people can sign in, and replicas then confirm each other's addresses to anyone, without the other nodes.
So one stolen, replaced replica still cannot collect a sign-in.

Installs could have taken the token when the configuration is loaded. The agent would then keep an ended one, and start a new service for each sign-in. It is now one more place that an identity can come from, read for each call.
The first test showed that a script which changes `HOME`, as tox does, lost it. Such an installer now takes its command's.

## Tokens without the folder

The catalog already held every grant, so `admin.toml` is enough. The folder's way stays, because `keel admin resend` repeats its withdrawals after a restore. Nodes' files now have only the first tokens, the nodes' and the join tokens.

| Seconds, three runs, with three replicas | A few tokens | 10,000 |
|---|---|---|
| `keel token issue` | 0.27 to 0.31 | 0.34 to 0.35 |
| `keel token list --json` | 0.24 to 0.28 | 0.36 to 0.43 |
| `keel token withdraw` | 0.28 to 0.30 | 0.39 to 0.42 |
| `keel publish` | 0.22 to 0.24 | 0.22 to 0.27 |
| A node's file, bytes | 5,645 | 5,645 |
