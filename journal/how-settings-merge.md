# How settings merge

## The problem

A merge kept our value of every group of settings that it did not know by name. Each feature of 0.6.0 added a group, and none was added to the merge.
So a late merge dropped a policy and the end of a waiver. Restrictions were known, but as one value, of which the later stood whole.

`authority/recovery/merged_settings.py` now has one table with a rule for each group. A test reads the source for the groups that it saves, and fails for one without a rule.
An error at run time was not chosen: a merge must also take a later release's catalog.

## One by one

To merge by prefix or by rule takes a common base, which no catalog stores. The log has it: each line about these settings shows the whole value.

| Option | Why not, or why |
|---|---|
| The stricter of each part, always | A prefix that was lifted, or a reader who was allowed, is lost whenever the other history has changed any other prefix |
| The later change of each part | `keel admin resend` saves an old value with a new line, which would open what was closed since. So would a line that seems to change a part, only because an earlier merge has no line of its own |
| A date on each part | A new stored format, and nothing for values that 0.6.0 has saved |
| **A part goes to one history only if the other is known never to have touched it** | Chosen. Otherwise the stricter stands |

We first let any such part win. A tester then restricted a prefix again after a restore, and an older lifting opened it: stating what is so already changes nothing, and still counts.
So a part is loosened only by a change that is later than all the other history's commands. While a node is left out, applying an unchanged policy leaves a line for that.

A line that was cut off at 1,000 characters is not known, and nor is a base from before an earlier restore. Both end in the stricter value.
The policy is never resent, so a rule that both have changed goes to the later change. Waivers go by the catalog's versions, which a restore raises above all earlier ones.

`keel status` names a contested setting for a day. Waiting for a person's word was not chosen, since applying the same value again saves nothing that could end the warning.

## Judging afterwards

Reading every licence after each restore held all files whose bytes were still on their way. Each history has judged its own files, so now only two things are read:
the other history's files, if it did not deny all that is denied now, and every file, if the merge changes what is denied.
