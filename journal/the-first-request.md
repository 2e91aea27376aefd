# The first request

## The problem

A cold install's first file arrived after 290 ms, at a round trip of 30 ms. An install in the agent took 56 to 205 ms for the same work, where one round trip should do.
The figures are from a shared machine with a load of 20 to 90. [The native pass](the-native-pass.md#all-together) has whole installs.

## A cold install

| Milliseconds from the start, at fe2154ce | |
|---|---|
| The configuration is read, and the first connection begun | 69 |
| The mirror has said over TCP that it is not busy, and 14 more connections are begun | 147 |
| The client is loaded, and begins the handshakes | 146 |
| The first file arrives | 292 |

**The rule.** Nothing is sent before the real client has loaded, but the connections are ready by then. Only a mirror that says that it is not busy gets more than one handshake.

- A hint that comes late by datagram counts. Before, the client gave up on it after 8 ms, and asked over TCP, which takes two round trips.
- If the first connection is still under way after 8 ms, the network is the cause, and the others are begun. A mirror's kernel keeps a caller that has said nothing, so they cost it nothing until the hint has come.
- The event loop starts before the client's code loads, and shakes hands meanwhile. The client's pool takes those connections over.

The benchmark's link now carries datagrams, and its mirror has four workers, as nginx has. With one worker, 15 handshakes of 3.8 ms each come in a row. Both changes help keel, and the older commits were timed with them.
The relay accepts at once, so the second step never happens there. Over real TCP, in three runs, the hint came 32 ms after the first connection was begun, and the first handshake ended 86 ms after it, with the loop's start in between.

For 171 packages, the whole install fell from 0.50 to 0.41 s, in three rounds with a mirror of one worker. That includes huge pages. Bun took 0.29.

**Asking before the client has loaded was not built.** A prototype without TLS could ask after 31 ms. With TLS and the hint it takes two or three round trips after the configuration is read, and the plan's keys are there no sooner than about 100 ms.
By then the client is nearly loaded: in the traces the first handshake ended 1 to 47 ms before that, and the last one after it. A second, smaller client would have to read the configuration by itself too, and would gain an estimated 20 to 45 ms.
A shorter switch interval for the handshakes gave 0.49 s against 0.46, in nine rounds.

What stands in the way is Python's start: 413 modules take 138 ms at best, and none more than 3. The largest file then needs six round trips on a new connection, as it does for Bun.

## Nothing to do

A report had a warm install slow down from 0.20 to 0.29 s between dc62284d and fe2154ce, and one with nothing to do from 0.09 to 0.18. Both are 0.09 s, which is three round trips. Traces showed two ways to lose those:

1. **The agent had no open connection.** Its only ones listen for beats, and an idle one closed after 15 s. The signed time then took a dial, a handshake and the request.
2. **The request was cancelled between its beat and its time.** The look for a beat was done with the first frame. If the race looked before the second had come, a few milliseconds later, it ended the request and so closed the connection. The install then dialled and asked again.

The slowdown itself did not show here. 0.5.0 asks for the time too, and dialled in each of three traced installs. For 69 packages, it took 0.133 s (0.094-0.149) where fe2154ce took 0.137 (0.080-0.232), and now it is 0.069 (0.062-0.134).
So the report probably caught one commit with a lost connection and the other without.

**The rule.** A request that carries a nonce stays open until its time has come. For 15 minutes after an install, the agent keeps one connection to a mirror that is 8 ms or more away and not busy, with one small request every 45 s.
From a near mirror that would cost the fleet a handshake for each machine, and save nobody 10 ms.

**The tree is read beside the verdict.** If the receipt covers nine tenths of the plan and three packages are found unchanged, all are taken to be, and the others are read meanwhile. Nothing is committed until that has ended.
If one has changed, the install starts again and reads the tree first. For 1,214 packages, reading takes 105 ms of CPU and 36 to 49 ms on four cores. What is left is about 57 ms of Python, of which half is the verdicts.
