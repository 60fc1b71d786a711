# A file could not be put back into a read-only slot

Script: `read-only-slot-stops-rollback`. A model that tested the last fixes of `--watch` found it. Rank 3: the job cannot resume until the user runs `chmod`. 0.3.0 fails too. 3 of 3 runs; CONTROL=1 passes.
It is the case that `read-only-set-stops-relaunch.md` calls not covered.

**How it showed.** An ordinary user's program makes each finished slot read-only. After `kedge rollback` to a set whose slot had been written again, each launch failed with `openat restart.1/.kedge-scratch-...: permission denied`, and the job gave up with 70.

**Promise.** "Before each launch it puts the chosen set back".

**Cause.** 323527ef lends write permission only to `move`. `prepare` and `publish` (watched/putback.go) make and rename a file in the same directory.

**Why it is open.** No fix was built. The permission would have to be lent across three orders to several nodes, and given back if a launch ends between them. The job fails loudly and loses nothing.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`read-only-slot-stops-rollback`): a restore makes a read-only directory writable while it puts a file back there.
