# Nodes that return end a loop of `kedge files`

Script: `test/e2e/files/files-returning-nodes-end-job.sh`. A model found it.

**How it shows.** Both holders of the newest checkpoint reboot, so `kedge files restore` rightly falls back. They return with their disks during the next round. Its save is refused, and the job gives up with 70.

**Cause.** Each `kedge files` is a run of its own. The leader forgets the restore's choice when that run ends, so the newer checkpoint is a candidate again. `kedge run` takes the refusal for one that no relaunch would mend.

**Fix.** The catalog hands a command's restore on to the next command, until anything is committed. A save that finds a newer checkpoint than its note's [names its own to the leader](files-cannot-save-after-lost-checkpoint.md). If that is what was handed on, the save descends from it and passes the newer one over, as a program's would.

The save could have decided alone that the newer checkpoint is older than its restore. But it cannot tell that from a rollback or an import, and the job would have descended from both.

**Test.** The script, which failed before the fix. `files-save-undoes-rollback.sh` checks that a rollback between the two commands still bars the save.

**Cost.** A new epoch does not know of the restore. If the cluster restarts during that very round, and the newer checkpoint returns too, the save is refused as before, and the next run resumes from the newer one.
