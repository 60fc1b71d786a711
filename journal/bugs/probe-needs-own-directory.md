# One crash stopped a job whose script had made its directory anew

Script: `probe-needs-own-directory.sh`. A model that tested the fixes to `kedge run` found it. It came with [the probe](controller-outage-gives-up.md), and was never released.

**How it showed.** The job ended with 75 and no relaunch. With `--requeue`, it came back in every allocation and saved nothing.

**Cause.** The probe's srun had no working directory. A job that stopped for its probe also counted as out of nodes, which is always requeued.

**Fix.** The probe runs in `/`. A job that stops for it is requeued only if it has saved.

**Tests.** The script, and `TestAJobStopsIfSlurmNeverStartsAStepAgain`.

**Cost.** A job that saves nothing before an outage longer than `--node-wait` leaves the queue with 75.
