# A controller's fast clock made a requeued job take the user's input for its own

Script: `test/privileged/slurm/requeue-by-fast-clock-takes-input.sh`. A model saw it by reading, and another showed it with a private Slurm, whose times a wrapper of `squeue` shifts.

**How it showed.** A job with no checkpoint died unseen, and was requeued and held. The user brought a set. With the controller ten minutes ahead of the file system, that was moved aside, the model started cold, and the job ended with 0.

**Cause.** [The time of the requeue](../start-note.md) is the controller's, and was compared with the file system's times.

**Fix.** Slurm also gives the run's start by its clock. If a new file seems older than that, the clocks disagree by at least the difference. The requeue is then taken to be that much earlier, and five minutes more for the time since the start. A file from that span has an unknown writer, so the job is refused, and says how to go on.

To trust the requeue only after a fixed margin would stop every requeued job whose rank wrote just before it.

**Test.** The script, which failed before the fix.

**Cost** (reasoned). One empty file for each directory at a start with no checkpoint. At a site whose clocks disagree, such a job may stop where it used to go on.

**Elsewhere.** A slow controller already gave an unknown writer. A lag that is shorter than the job's start-up is not seen, and matters only to input that is brought within that lag of the requeue. `kedge files` does not use this time.
