# Three planted bugs were caught only sometimes

CI showed it, by failing now and then. A model guessed the causes by reading, and two of its three guesses were incomplete.

| Plant | Why it was missed | Now |
|---|---|---|
| `field-half-guarded` | Only two small ranks used copy-on-write, and a fault had to make the job restore an unlucky checkpoint. | `by-value-overwritten` has three ranks of 8 MiB under copy-on-write, and restores eight checkpoints in a row. The plant was caught at the first of those in 4 runs of 4. |
| `kept-has-one-copy` | The planted drop does not follow a save. It showed only after a repair, and repair then puts the copy back. | `diskless-repair` wipes each rack twice, with one checkpoint and no drain. Caught in 4 runs of 4. |
| `sick-rack-replaced-one-by-one` | At 33% loss the sick nodes also pass for dead, and the dead are replaced together. | The plant must fail a test of the supervisor in which all of the sick rack's nodes live. The older test had a dead one, and missed it for the same reason. |

**What failed.** For the second, saving, waiting and then losing a rack missed it in 3 runs of 3, and so did cutting the rack's data links first.

**Left.** The history's checker did not call the loss in `diskless-repair` a breach of promise 1, so the scenario has an expectation of its own. Why the checker excuses it has not been traced.
