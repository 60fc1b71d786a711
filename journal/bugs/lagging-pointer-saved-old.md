# A launch's first set was saved with a lagging pointer's old text

Script: `lagging-pointer-saved-old`. A model that tested the last fixes of `--watch` found it. Rank 1 in effect (status 0, wrong result), but the crash must come before the launch's second set is saved. **A regression of 17eba788: the commit before it and 0.3.0 are exact.** 3 of 3 runs; CONTROL=1 passes.

**How it showed.** Under `--watch '*.r.{time}.nc' --watch 'rpointer.*'`, the ice moves its pointer to a file once it has begun the next. The first set was saved with the new `rpointer.ocn`, and with `rpointer.ice` as the launch found it.
After a crash the ocean resumed at day 2 and the ice at day 1, and the job ended with 0 and a wrong result. Before, the restore moved `rpointer.ice` aside, so the program took its newest file; one with no such fallback would have failed loudly.

**Promise.** Killing never costs a right answer; promise 3; a pointer "names the newest set". Every later set waits for that pointer ("was not seen to name it").

**Cause.** `stillStanding` (watched/standing.go) saves any unchanged pointer, also one that names an earlier set of the watched patterns. `sets.missing` waits only for pointers that have had a version in this launch, so each launch's first set is exposed.

**Fix.** An unchanged pointer is not saved if it names a set: its text has the label of one that is there at the launch, or a name that a pattern takes a label from. Such a pointer is treated as in 0.3.0.

**Tests.** The script and `TestAPointerThatNamesASetGoesWithNoOther`, which fail without the fix.

**Cost.** Two cases stay open, and `pointers-that-look-alike.md` says why.
