# A round cannot be saved once the checkpoint before is lost

Script: `test/e2e/files/files-cannot-save-after-lost-checkpoint.sh`, which is expected to fail. A model found it.

**How it shows.** A loop of `kedge files` resumes from the store, which then loses a file of that checkpoint. The next `kedge files save` is refused, and the job gives up with 70, though its directory has the only whole state. A C program saves on in that case.

**Cause.** A save learns the newest ID from a trial of a restore, which fails unless that checkpoint can be read.

**Fix.** None has been tried yet. This one is proposed. Judge `--after` against the list of checkpoints, lost ones too.
