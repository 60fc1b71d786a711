# Nodes that return end a loop of `kedge files`

Script: `test/e2e/files/files-returning-nodes-end-job.sh`, which is expected to fail. A model found it.

**How it shows.** Both holders of the newest checkpoint reboot, so `kedge files restore` rightly falls back. They return with their disks during the next round. Its save is refused, and the job gives up with 70.

**Cause.** Each `kedge files` is a run of its own. The leader forgets the restore's choice when that run ends, so the newer checkpoint is a candidate again. `kedge run` takes the refusal for one that no relaunch would mend.

**Fix.** None has been tried yet. This one is proposed. Let the save name its parent, and pass the newer checkpoint over.
