# A halt during the last drain did not stop the requeue

Script: `test/privileged/launch/halt-in-last-drain-requeued.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `kedge halt` succeeds during a deadline's last drain, and the job is requeued all the same.

**Cause,** by the finder's reading. supervisor/stop.go:77, and `Run` requeues by a result from before the drain.

**Fix.** The requeue is decided by a status from after the drain, and so is the one at Slurm's `SIGTERM`.

**Cost.** None.

**The script raced.** It used a deadline and a slow drain, and the drain ended only 2 s after the stop. If it ended first, the script waited in vain, and if the halt came just after it, the script met [halt-after-last-status-requeued](halt-after-last-status-requeued.md).
It now keeps the store from taking any checkpoint until the halt has been given, and stops the job with the signal that warns of a time limit. It no longer accepts a refused halt, and takes 5 s in place of 20.
