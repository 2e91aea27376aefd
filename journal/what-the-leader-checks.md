# What the leader checks

## The problem

The leader trusted its callers for what only honest commands ensure. A 66 MiB `origin` made a delta that no mirror
reads, and stopped all installs. A replica's token could save any grant. `keel admin resend` from an old folder
overwrote a withdrawal. A token was looked up once, before the request's body.

## Sizes

A limit in the type `Entry` would make saved catalogs unreadable. A limit for each field misses the next field, and
a project's leaf that grows by many small advisories. So the plan measures each leaf that it writes. A step that grows
one beyond 8 MiB is rejected, unless it is a stop. Each 2 KiB also counts as one more file, so the existing end of a part
bounds bytes too. Only `origin` and a page's notices, which become many leaves, have limits of their own. It costs one more
encoding of each changed leaf, which was not measured.

## Tokens

A sign-in must fit the rules in name, scopes and package names. Its end is cut to what they allow and not rejected, since
replicas' clocks differ a little. A grant for a withdrawn token is passed over: rejecting it would void the rest of a resend.
A token is looked up again after the body and before the first part, and not later, so no revocation stops half way.

## Rules for jobs

Only an issuer knows which claim names a customer, so we know the usual names. `job_workflow_ref` is left out, since
a stranger can call a public workflow. The check is not part of reading a rule, which would make a saved policy unreadable
and end all sign-ins. A saved rule without an owner admits nobody: a warning would have left the hole open.
That also refused `email = "*@acme.iam.gserviceaccount.com"`, where the owner is the domain. A domain without `*` now counts, except
the Google domains that we know to be shared. The list is from memory of their forms, and no hosted provider was tried.

## A second person

A waiting revocation is a person's hold with a proposer, and a release of anything around or within it ended it. It now ends only
by its own leaf. An exemption is from all of one owner's wider holds, so none is made while any of them waits.

The daily count is dated by the last revocation. A true sliding window would change what is stored.

An account whose address changed could confirm itself. A grant now has a hash of the issuer and subject. Putting that in the hold
would let the author confirm under a leader of 0.3.0, which compares names. So the hold keeps the name's hash, and a setting lists the accounts
that have proposed under it. The daily count is kept for both. Sign-ins and proposals that 0.3.0 saved are still known by name alone.

## A reading token learns who has signed in

The plan was for mirrors to refuse to prove the group `logins`. That would hide nothing. A proof of absence shows a neighbouring
leaf whole: in a catalog with one sign-in, we asked for 65,536 prefixes that were not the group's, and one answer had the person's
name. None had the name in an audit event, since the tree holds only a salted hash of those. Refusing such neighbours would refuse
honest questions about absent packages. We concluded that grants need a concealed kind of leaf, and so a new format. That was wrong:
the audit log's leaves are concealed already, and every node has them whole, so one of them can hold a secret.

| Option | Against |
|---|---|
| A new kind of leaf | No mirror or client of 0.3.0 could follow |
| Seal a name with a key that comes from its token | The leader could not end a person's tokens by name, and holds outlive tokens |
| Seal it for the replicas' keys, as webhooks are | Mirrors record names too, and every new key would rewrite all sign-ins |
| Point from each grant and hold to a line of the log | The daily count is looked up by name |
| **One secret: the salt of a line that the log does not show** | Whoever has a mirror's disk has it, as they have the log |

Only the last was built. A sign-in's name and account are sealed, padded to 128 bytes. A proposer and a daily count go by an HMAC of the
hash that they had. Looking for the same mistake found a third place: the setting of a large revocation under way had its token's name in full.

A leader of 0.3.0 would take two sealed names of one person for two people, and let them confirm their own revocation. So the secret is made only once the
leader has heard from every replica that it is newer. Earlier sign-ins are sealed then. A person is recognised by the plain hash and under
every secret, since a repair can join two histories that each made one. The secret is made only where there are rules for signing in, a second person or
a large revocation of listed files. Making it for every large revocation failed a test that counts leaves.

**Left:** leaves are never deleted, so counts and proposals from before the secret keep their plain hashes. A cluster that sets its first
rules while a replica has been down since the leader's start has no secret until that one returns. A reader still sees how many are signed in, with which rights and until
when, and the names of issued tokens.
