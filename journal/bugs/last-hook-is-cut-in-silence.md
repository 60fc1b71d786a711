# The last hook was cut off in silence

Script: `test/e2e/launch/last-hook-is-cut-in-silence.sh`. Two models found it in release 0.7.0, as testers. One called it `hook-archive-is-killed`.

**How it showed.** The manual suggested `kedge archive` as a hook. Under Slurm, the hook for `finished` was killed 10 s after the job's end. The job counted as completed, the archive lacked months, and the log said nothing.

**Cause.** `kedge run` left in silence once its 10 s were over.

**Fix.** It logs that the command is still running. The manual no longer suggests an archive from a hook, and says to submit a job for long work. Waiting for the hook would hold a whole allocation for the hours that an archive takes.

**Cost.** None.
