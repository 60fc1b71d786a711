# A reservation ended the job before its last drain

Script: `test/privileged/slurm/reservation-ends-before-drain.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** The job ran in a Slurm reservation that ended before its time limit. The model got no advice to stop, and over 200 steps never reached the store.

**Cause.** Kedge read only the job's `EndTime`. Slurm's `job_time_limit` also ends a job at its reservation's end and `ResvOverRun`, unless the reservation is `FLEX`.

**Fix.** The tracker asks for the reservation whenever it asks for the job, and the deadline is the earlier end. That costs one more call a minute, and only in a reservation. What Slurm does with a job that is requeued into a reservation that has ended was not tried.
