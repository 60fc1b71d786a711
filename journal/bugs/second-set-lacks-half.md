# A second and last set that lacks over half gives status 0

Script: `second-set-lacks-half.sh`. A model that checked the fixes to watched sets found it.

**How it shows.** A set of 1 MB is followed by one of 400 kB, and the program exits with 0. Kedge pins the first, but ends with 0, and starts the next run from the second. If that lacks half or less, nothing is pinned.

**Cause.** With only one size known, a last set is doubted only if it has under a quarter of that.

**It is open.** To doubt it from a half was [built and undone](second-set-stump-exit-0.md), since it ended a healthy job with 70. One size does not say what is usual.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`second-set-lacks-half`): a set of other sizes is never saved, and the job ends with 70.
