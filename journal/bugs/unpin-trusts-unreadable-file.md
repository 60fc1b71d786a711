# With no agents, an unpin counted a file that it could not read as whole

Script: `test/privileged/store/unpin-trusts-unreadable-file.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is an ordinary fault, an I/O error on the newest checkpoint's file, in a job that keeps one checkpoint and a pin.

The changelog says: "With no agents, an unpin never deletes the only whole checkpoint". By promise 8, a lost checkpoint does not count.

It is unpin-deletes-only-whole-checkpoint with EIO in place of a short file. The unpin reads the file of step 20, gets the error, and deletes step 10 with status 0. An export then fails.

The cause is `BundleSpoiled` in internal/format/ledger, which is false for any error but a missing or corrupt file. So `whole` in internal/control/epoch/visit.go takes the failed read for a good one. From the code, `kedge keep` with no agents uses the same test.

It is no regression. The fix in 4a98ddb1 does not cover it.

A small fix is to have `SpoiledBundles` return such an error. `whole` already counts a checkpoint with an error as not whole.

**Fix.** For a command with no agents, a checkpoint is whole only if the end of each file has been read. `SpoiledBundles` is unchanged, since those who mark files as bad need the opposite proof.

**Test.** The script, which failed before the fix.

**Cost.** None.
