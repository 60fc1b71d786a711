# A rebuilt log took the work that the job had passed over

Script: `lost-log-takes-other-side`. It began as two leads from models that tested backups.

**How it showed.** After a backup was put back, the job went on, and the nodes' abandoned work was pinned under a higher ID. When the log was then lost, `kedge recover` made that pin the newest checkpoint. The rule also counted it as the job's own.

**Cause.** Only the log knew that the pin was foreign.

**Fix.** Its manifest says so too. A rebuilt log cannot judge the nodes' older records by its own epochs, so it asks whether each one's ancestry has the newest durable checkpoint.

**Cost.** The operator may be asked to choose again after such a recovery.
