# A job that left for SIGURG was called finished

Script: `test/privileged/launch/other-signal-called-finished.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After `scancel --signal=URG`, the model leaves at step 3 of 9, and the status is 0.

**Cause,** by the finder's reading. internal/node/agent/signals.go:13: a fixed list.

**Fix.** Every launch in Slurm has the witness step that only jobs with their own agents had. It is now a shell that also ends for the signals which a process ignores by default. The agents cannot count SIGURG, since the Go runtime sends it to itself.

**Cost.** One more step, of one task, for each launch. A job that ignores such a signal and finishes gets 75, and 0 from its next run.
