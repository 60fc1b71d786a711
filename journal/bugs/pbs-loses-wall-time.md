# A variable in a PBS job hid its wall time

Script: `test/privileged/launch/pbs-loses-wall-time.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** If a job's variables make the JSON of `qstat` invalid, as OpenPBS is reported to do, `kedge run` logs one line and runs past the wall time with no stop or drain.

**Cause,** by the finder's reading. pbs/pbs.go:45 parses the whole answer.

**Fix.** Only the start and the wall time are read from the answer, so the rest need not be valid JSON.

**Cost.** None.

**Elsewhere.** A `--deadline` after the wall time also hid it, and now the earlier counts. If `qstat` itself fails, the job still runs with no deadline, and the log says so.
