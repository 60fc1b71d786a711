# A set-up inside another with the same key is skipped

Script: `test/e2e/set-up/nested-same-key-is-skipped.sh`. It is open. A model found it by reading, as it fixed [the hang of such loops](nested-same-key-never-ends.md).

**How it shows.** The two loops share their key, and the outer body names its fields first and runs the inner loop only once. The inner body never runs, and no call fails.

**Cause.** The inner call passes for the outer loop's end, and the outer loop's next call for the start of a new set-up. Those are exactly the calls of a right program that runs two set-ups in turn under one key.

**What was tried.** The account of the hang lists five ways to tell the two apart, and why each would refuse a right program.
