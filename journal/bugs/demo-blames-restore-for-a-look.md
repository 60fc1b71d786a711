# `kedge demo` blamed its restore for the leader's look at the store

A model found it, since `TestDemoTellsTheWholeStoryAndLeavesNothing` failed in one CI run.

**How it showed.** The demo said that the restore had read 128 bytes from the store. The restore's own account had none.

**Cause.** The leader checks the last 8 bytes of kept files, and a checkpoint had 16. The store's counter took those for a restore's, if the look fell within it.

**Fix.** The counter leaves out a range of 8 bytes or fewer. A restore begins with a trailer of 64.

**Test.** `TestALookAtABundlesEndIsNoRead`.

**Cost.** None.
