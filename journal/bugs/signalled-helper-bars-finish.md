# A job whose script ends its own monitor with a signal can never finish

Script: `test/privileged/launch/signalled-helper-bars-finish.sh`.

**Found by** a model that tested a fix.

The class is PROMISE. The trigger is unusual, and needs no fault.

**The promise:** `kedge run` exits with 0 if the job has finished. run.md's sentence about a signal to the job's step can be read to allow this case.

**How it shows:** A script starts a monitor and a model, each with `kedge launch`. After the model has finished, it ends the monitor with `scancel --signal=TERM JOB.STEP`, and that exits with 0. Each run ends with 75.

**The cause:** Every placed step has an escort, which has the agent count a signal even if that step has no rank of the job.

**It is a regression,** from 963ce348.

**A small fix:** Ignore an escort's report if another step's run has closed cleanly before it. Or say in run.md that such a monitor must be ended in another way.

**Fix.** The escort [no longer counts SIGTERM](escort-swallows-signals.md).

**Test.** The script, which was expected to fail before the fix.

**Cost.** A monitor that is ended by another signal, such as SIGUSR1, still gives 75.
