# A job whose only save ends with its keepers is not requeued

Script: `test/privileged/slurm/slow-save-to-keepers-not-requeued.sh`. A model found it.

**How it showed.** An allocation's only save is still open as the job is offered to keepers. They drain it, but the job says that it saved no checkpoint, and is not requeued.

**Cause.** The supervisor judges before the save ends, and the path through keepers does not credit the last save.

**Fix.** Progress is judged last, with the keepers' newest checkpoint, and no longer by the supervisor as the job stops.
