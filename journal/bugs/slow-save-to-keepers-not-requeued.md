# A job whose only save ends with its keepers is not requeued

Script: `test/privileged/slurm/slow-save-to-keepers-not-requeued.sh`, which is expected to fail. A model found it.

**How it shows.** An allocation's only save is still open as the job is offered to keepers. They drain it, but the job says that it saved no checkpoint, and is not requeued.

**Cause.** The supervisor judges before the save ends, and the path through keepers does not credit the last save.

**Fix.** None has been tried yet. This one is proposed. Judge last, from the keepers' status.
