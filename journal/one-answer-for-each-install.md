# One answer for each install

Unsigned dates [no longer count](a-signed-time-for-each-install.md), except with `trust-clock`.

## The problem

A virtual machine that is restored with its memory has seen no time pass on either clock. A tester paused one for 93 s, over a
revocation, and all three ways delivered the file: `keel fetch` and `keel install` with no mirror in reach, and the listening agent with
every mirror in reach. [An earlier fix](what-a-clock-may-say.md) sent a nonce, and went on without an answer. No reading of the machine's own state can
tell a restored machine from one that has just lost its network.

## The rule

No file is released until the install has had one answer that was asked for after it began. That is a signed time, or a mirror's beat or a
third party's response whose date agrees that the newest beat is fresh. An install is a command of keel's, an installer that `keel run` has
vetted with all its requests, or else one request to the agent. A refusal needs no answer, nor does running what is installed. Without one,
the install waits for its timeout and is then refused as stale.

The rule ends where the answer is false: a mirror that lies, or that has restarted while cut off and so takes its beat for younger, and a source whose
clock is slow by less than the pause. A date is unsigned, so it never makes a beat fresh. It only decides whether its own answer counts.

## Options

| What counts | |
|---|---|
| A push that arrives after the install began | It may have lain in the socket when the snapshot was taken. `ANY_ANSWER` in `spec/time.pml` has the counterexample |
| Only a signed time | It would hold against a lying mirror too. But warm machines would stop at once where replicas are down and there are no signers, and each request would wait for signers. Not built |
| Any beat that a mirror gives | Mirrors serve their last beat for ever, so an honest one that is cut off would confirm it. `NO_DATE` has the counterexample |
| The mirror's HTTP `Date` | A mirror's wall clock may be anything, and a fast one would end the grace of an outage. Not built |
| **The beat's date plus the time since it came, by the mirror's timer** | One header. A mirror of 0.4.0 sends none, and its answer counts as it is |

| Who asks | |
|---|---|
| Each call of the client | A request to the agent makes up to four calls in a row, and the agent's own checks after each write would make the whole fleet ask |
| Any answer of the last second will do | The machine cannot know how long its last second was. Not built |
| **Each install, which a context variable names** | The default is a question for each call, so code that forgets to say is slow and not unsafe |

Moments are counted, and read from no clock. One question is under way at a time, and those who come meanwhile share the next.

## Cost

Every request for proofs, bytes or the time is such a question. So `keel fetch`, `keel install` and the start of an installer under `keel run`
send nothing more than before, and neither does an idle agent. Only a request that is made straight to the agent, for something that it has, is new.

1,000 such requests on 15 connections, as npm makes them, came to 87 to 104 questions in nine runs. A question is 180 bytes out and 450 back, before TLS.
An installer that asks for one file at a time waits one round trip for each. Seconds for the 1,000, three runs each, on six cores of a machine with a load of 85:

| Round trip to the mirror | 0.4.0 | Now |
|---|---|---|
| Loopback | 0.92, 0.85, 0.87 | 1.47, 2.39, 1.02 |
| 30 ms | 0.93, 0.91, 0.93 | 5.78, 3.99, 4.14 |

Under `keel run` a vetted installer's requests share the answer of its start. `npx`, `uv run` and their like do not, since they may run for days.

For 40,000 machines: if every one of them ran such an npm every ten minutes, 120 mirrors would each get 55 questions a second, which skip the queue of downloads.
An agent never has more than one question under way, apart from hedges. In an outage it searches as it does for a beat, by hints, and rests after a search that has asked everyone.
