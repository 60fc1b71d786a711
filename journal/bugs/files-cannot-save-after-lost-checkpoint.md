# A round cannot be saved once the checkpoint before is lost

Script: `test/e2e/files/files-cannot-save-after-lost-checkpoint.sh`. A model found it.

**How it shows.** A loop of `kedge files` resumes from the store, which then loses a file of that checkpoint. The next `kedge files save` is refused, and the job gives up with 70, though its directory has the only whole state. A C program saves on in that case.

**Cause.** A save learns the newest ID from a trial of a restore, which fails unless that checkpoint can be read.

**Fix.** If the trial cannot reach a checkpoint, the save goes by the directory's note, provided that this is the note of the script's last command: `--after` names it, or it is of this launch. The save then does not vouch for itself. It names that checkpoint to the leader, which refuses it if the job has a newer one.

**Test.** The script, which failed before the fix.

**Cost.** None is known. The save still waits for its trial, which may take `--restore-wait`.
