# After a rollback and a renaming of the store, a finished output keeps its abandoned rows

A model saw it as it tested [the fix that brought it](copied-job-cuts-finished-output.md).

**How it showed.** The job ended with 0, and its log still had the row of the blow-up that was rolled back.

**Cause.** A store with another name was taken for a copy, whose job must leave the original's finished outputs alone.

**Fix.** `kedge run` tells the ranks the file handle of the store's directory, and the ID of its file system. The list of finished outputs has a hash of those. A renaming keeps them, and no copy has them, even if it gets a freed inode's number.

| Another way | Why not |
|---|---|
| The store's identity | A copy has it too. |
| Look whether the old path has gone | A branch on nodes that do not mount the original's store would cut that job's outputs. |
| Have each rank ask the kernel | The store may hang, and a restore must not wait for it. |

**Cost** (reasoned). Two system calls for each `kedge run`. The hash is in a word that was 0.

**Test.** `test/privileged/outputs/renamed-store-keeps-abandoned-rows.sh`, which failed before the fix.

**What remains.** [A move to another file system](carried-store-keeps-abandoned-rows.md) is a copy.
