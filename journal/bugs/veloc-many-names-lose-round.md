# A VeloC job with many names lost its round

Script: `test/privileged/veloc/veloc-many-names-lose-round.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The same loss, for a program with eight histories at their own steps. See [veloc-counter-displaces-round](veloc-counter-displaces-round.md).

**Cause,** by the finder's reading. rounds.go:179, `groupsApart`: with over 8 versions, only the pairs of the newest checkpoint's own name count.

**Fix.** Every pair of names that shares a version in some kept checkpoint counts. Among many names, a pair is given up only once a new name has taken a member's place. Without that exception, the first try kept 18 checkpoints in place of 3 for a program with the step in its names. At most eight ends are kept for such a checkpoint.
