# A job started over when its log had lost the first save

Scripts: `damaged-log-after-reset` and `lost-log-before-first-drain`. Both were leads from models that tested recovery.

**How it showed.** With every entry since a reset damaged, a run on new nodes was told that there is no checkpoint, seconds before the nodes with its saves joined. With the whole log lost before the first drain, `kedge recover` said that no agent had used the store.

**Cause.** A log that names no job waits for no node.

**Fix.** `kedge recover` goes by the store's `job` file. If that is there, the rebuilt log says that the job has saved, so restores wait for the nodes, and never answer that there is no checkpoint.
