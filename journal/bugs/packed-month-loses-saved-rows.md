# A watched model that packs each month's output lost saved rows

Scripts: `test/e2e/watch/packed-month-loses-saved-rows.sh`, and `month-packed-before-its-save.sh` for a later save and a rollback. A model found it, as a tester. It takes one kill.

**How it shows.** Step 3 is saved, the model packs its output at step 5, and dies at step 7. The restore begins the output anew, and the model packs the steps 4 and 5 over the whole month, with status 0.

**Cause.** A missing output was taken for one that the user had moved away. If it went before its set was saved, the checkpoint did not even mark it.

**Fix.** The watcher holds each output open (`watched/rotated.go`). If one leaves its name with records from both sides of a set, the watcher leaves an empty sign, and copies the earlier rows. The set marks that copy, and a restore puts it back. The copy goes once a later set is saved. A restore that finds the sign and no copy is refused, and names the way on.

A hard link would need no copy, but `gzip` refuses a file that has one. To refuse every missing output would stop a script that archives its log between allocations. Neither was built.

**Tests.** The first script failed before the fix. The second was run only with it.

**Cost** (reasoned). Each listing also reads the outputs' directories. Each such move costs a copy, and leaves a hidden sign. A launch that has outputs and loses a node waits up to 2 s longer for its watchers.

**What remains,** by the code. A move is missed if the watcher's own node is lost before its next listing, or if the file came and went between two listings. On NFS, a file that another node has deleted cannot be copied, so the restore is refused.

**Since then,** each save keeps [a spare](packed-as-node-is-lost.md), which replaces the signs and closes the first of those gaps.
