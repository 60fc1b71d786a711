# The lease missed an output behind a link

Script: `lease-misses-linked-output.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** Each node ran in a directory of its own, with a link to the shared output. A thawed rank appended a step, and the job ended with 0.

**Cause.** The claim was put beside the link, where the old rank never looked.

**Fix.** Both sides follow the output's links first, even to a file that is not there yet.

**Test.** The script.

**Cost.** None.
