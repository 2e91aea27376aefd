# Clocks and short-lived tokens

## The problem

One wall clock decided three things: whether a replica took an identity token, whether a machine still used its own token,
and, through a 401, whether a logout had anything left to do.

## A replica's clock

| Option | Against |
|---|---|
| The client tries the next replica after a refusal | A person's code can be used once |
| Judge by the wall clock, clamped to the newest beat and the time since it came | A beat that came late, as after a restart, would make an expired identity token valid |
| **Answer 503 before using the code, if the clock and the beat differ by over 30 s** | That replica's web page signs nobody in until its clock is right |

Only the last was built. Commands of 0.3.0 also go on to the next replica after a 503.

## A machine's clock

`keel login` saves the token's end by this machine's clock, using the `Date` of the replica's answer. The check on the machine has to
stay, or an ended sign-in would break commands that only read. The end is never moved earlier: a slow clock is often put right
soon after a boot, which then ended the sign-in.

## Logout

It asks until one replica has saved it, or a majority says 401. A second `keel login` used to overwrite the first token, which then
outlived the logout. Ending it at the second login would fail a command that is still using it, so it is kept beside the new one, and ended with it.
