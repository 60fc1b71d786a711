# Three planted bugs were caught only sometimes

CI showed it, by failing now and then. A model guessed the causes by reading, and two of its three guesses were incomplete.

| Plant | Why it was missed | Now |
|---|---|---|
| `field-half-guarded` | Only two small ranks used copy-on-write, and a fault had to make the job restore an unlucky checkpoint. | `by-value-overwritten` has three ranks of 8 MiB under copy-on-write, and restores eight checkpoints in a row. The plant was caught at the first of those in 4 runs of 4. |
| `kept-has-one-copy` | The planted drop does not follow a save. It showed only after a repair, and repair then puts the copy back. | `diskless-repair` wipes each rack twice, with one checkpoint and no drain. Caught in 4 runs of 4. |
| `sick-rack-replaced-one-by-one` | At 33% loss the sick nodes also pass for dead, and the dead are replaced together. | `grey-loss-5-large-rack` loses only 5%, so its four nodes stay alive. Caught in 6 runs of 6. |

**What failed.** For the second, saving, waiting and then losing a rack missed it in 3 runs of 3, and so did cutting the rack's data links first.

For the third, the plant was first moved to a test of the supervisor. A model that checked the change called that looser, since it no longer tried the history's checker.

**Left.** The history's checker did not call the loss in `diskless-repair` a breach of promise 1, so the scenario has an expectation of its own. Why the checker excuses it has not been traced.
