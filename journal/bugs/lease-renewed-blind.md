# A rank that was cut off renewed its lease with no answer

Script: `lease-renewed-blind.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A cut-off node's file system gave errors for 15 s. When the network returned, its rank appended a step to the next launch's output, and the job ended with 0.

**Cause.** After 10 s of errors the lease was renewed anyway, so that a program would see a failing file system's errors.

**Fix.** That guess is gone: an error renews nothing. A missing or forbidden directory still counts as having no claim, since a job may have yet to make it.

**Test.** The script.

**Cost.** A rank that hears from neither its file system nor the leader stands still.
