# deleted-at-start-loses-spare

Script: `test/privileged/outputs/deleted-at-start-loses-spare.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A start-up routine deletes the old file by name. The resumed job has only its new rows, and Kedge deletes the spare that had the others. No message.

**Cause,** by the finder's reading. takeover.c:124, :157, :283.

**Fix.** None has been tried yet, and the script is expected to fail.
