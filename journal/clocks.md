# Clocks

## The problem

The 90 s bound is a claim about real time, and it is enforced on machines whose clocks we do not run.
Laptops and VMs wake up hours behind. With a clock 16 hours slow, a beat frozen 16 hours ago looks
new, and expiry protects nothing. A fast clock is safe but refuses valid installs.

## Options for the client

| Option | Why not, or why |
|---|---|
| Trust the wall clock, as TUF does | Fails open on a slow clock. Kept only as `trust-clock`. |
| Reject beats dated in the future | Catches a slow clock only if an honest mirror is heard. The frozen mirror is the case that matters. |
| Count from when a beat arrived | A mirror can hand a fresh client a beat of any age. |
| The kernel's word that it is synchronised, plus its `maxerror` | Free, and right where it applies. Containers and VMs often report nothing. |
| A nonce signed by a majority of replicas | Right everywhere. Costs a round trip to the authority, once a boot and then hourly. |

The client uses the last two. Three details carry the safety:

- The bound counts from when the nonce was *sent*. A mirror that holds the answer back only makes the
  client think that it is later.
- Of a majority of answers it takes the latest, and of more, the (f+1)-th earliest. One of those is
  from a right clock.
- It is carried on by `CLOCK_BOOTTIME`, which runs during sleep, plus 200 ppm, and it is stored with
  the boot's id.

## Things that were not in the plan

- **A beat from beyond the bound is kept, and the bound is dropped.** The plan was to reject the beat.
  But it carries a majority's signatures and may hold a revocation; it is the bound that has been shown
  wrong, as after restoring a VM. Merely ignoring the bound while it is behind is not enough either,
  because it would catch up with a frozen beat's date and make that look fresh again.
- **The kernel's report is compared with the process's own clock.** `adjtimex` describes the kernel's
  clock, and a process under a time-faking library sees another. If the two differ, the report is
  ignored.
- **The nonce's answer also carries the last log index**, so the same round trip tells a starting mirror
  how far it must catch up, and a client whether "unlisted" is only lag.

## On the authority

Dates are only as good as the leader's clock, so followers refuse an entry dated ahead of their own.
Of the 5 s between the beat's lifetime and the promise, a date may use 2 s.

[The time from nearby](time-from-nearby.md) later moved the usual answer from the replicas to signers in each region.
[What a client's clocks may say](what-a-clock-may-say.md) later dropped the kernel's word.
