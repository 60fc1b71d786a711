# A cache of missing names hid the claim

Script: `claim-behind-name-cache.sh`. A model that read file systems' manuals found it in 0.4.0.

**How it showed.** On a FUSE file system whose clients remember a missing name, a replaced rank added 152 lines to the new launch's output, and the job exited with 0.

**Cause.** The rank renewed its [lease](../fence.md) whenever it found no claim. It opened the directory first, which clears that cache only on NFS.

**Closed.** [Each run appends to a file of its own](../a-file-for-each-run.md). The old rank looks for nothing, and its path leads nowhere.
