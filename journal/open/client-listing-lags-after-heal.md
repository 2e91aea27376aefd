# client-listing-lags-after-heal

For about a second after a mirror's link is healed, a listing can lack a confirmed version. An independent tester found it.

A failed try to catch up stands in for later ones, while listings keep being asked for (`Link.has_just_failed`). With that taken out, the bug's script passes.
It was not kept. By the code, each listing that is asked for outside of `keel run` would then wait up to 2 s in an outage, so an installer that asks for 40 in turn
would outlast the beat and be refused. Such requests do not show which install they belong to, and the agent cannot know that the link is healed before its mirror does.
A shorter wait for each listing would only narrow the gap.
