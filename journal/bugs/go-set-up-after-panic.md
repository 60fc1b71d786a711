# After a panic, Go's next `SetUp` never runs its body

Script: `test/e2e/set-up/go-set-up-after-panic.sh`. A model found it, as a tester.

**How it shows.** A model recovers from a panic in its set-up, and tries again. The call returns nil at once, and the model ends with 0 and a wrong result.

**Cause.** The loop stayed open, so the next call ended it.

**Fix.** A deferred call cancels the loop and ends it. `TestMistakesInASetUpAreErrors` has the case too.

**Cost.** None.
