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

## A second person

A waiting revocation is a person's hold with a proposer, and a release of anything around or within it ended it. It now ends only
by its own leaf. An exemption is from all of one owner's wider holds, so none is made while any of them waits.

The daily count is dated by the last revocation. A true sliding window would change what is stored.

Not done: the proposer is still a hash of a display name, so an account whose address changes can confirm itself,
and a reading token can learn names. Both need a new stored field.
