# `kedge recover` does not pin a checkpoint that the nodes then mend, so a pin on it is deleted

Script: `test/privileged/store/recover-skips-mended.sh`.



A model found it, on the real programs. The class is LOSS. The trigger is unusual: a backup that lacks one file is put back. 0.5.0 had it too, and c3b9313b misses this case.



The promise is that recover "pins each whole checkpoint, and any that the nodes bring".



The command says "all is pinned now". The nodes write the missing file of step 20 again, and the job resumes from it. Step 20, which the user had pinned after the backup, has no pin, and two saves later it is deleted.



The cause is that `pinAll` in internal/control/epoch/doubt.go skips entries that are lost or have bad files, and `mayPin` in internal/control/catalog/fork.go skips whatever is `InStore`.

**Fix.** A leader also pins a checkpoint from before `kedge recover` that the log lists, once it is whole.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** That also covers one that `kedge verify` finds again.
