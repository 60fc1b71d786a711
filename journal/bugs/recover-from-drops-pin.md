# `kedge recover --from` pins every checkpoint but the newest, so a pin on that one is deleted

Script: `test/privileged/store/recover-from-drops-pin.sh`.



A model found it, on the real programs. The class is LOSS. The trigger is an ordinary fault: a purge of the whole store. 0.5.0 had it too, and c3b9313b misses this case.



The promise is that the command pins every checkpoint that might have been pinned, "also those that the nodes bring".



The user had pinned step 20, the newest. After `recover --from`, the nodes bring steps 10 and 20 back whole. Step 10, which was no pin, is pinned as "found by kedge recover". Step 20 is not, and two saves later it is deleted.



The cause is that `Refound` lists the newest record as a durable entry that is lost. `pinAll` in internal/control/epoch/doubt.go skips lost entries, and `mayPin` in internal/control/catalog/fork.go skips whatever is `InStore`, so neither pins it. recover-skips-mended has the same cause.

**Fix.** A leader also pins a checkpoint from before `kedge recover` that the log lists, once it is whole.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** See `recover-skips-mended`.
