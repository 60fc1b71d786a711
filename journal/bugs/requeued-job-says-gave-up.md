# A requeued job was reported as given up

Script: `test/privileged/slurm/requeued-job-says-gave-up.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** A job had left a pin on other nodes. At its time limit it was rightly requeued, but `--notify` sent `gave-up`, and the status was critical.

**Cause.** Any error of the last drain counted as giving up, whether or not the job was queued again.

**Fix.** A job that is queued again sends no event for an error, and its state is `stopped`, with the error in the reason. The list still names the pin that the store lacks.
