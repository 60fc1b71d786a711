# A halted job was called finished

Script: `halted-job-called-finished.sh`. A model that tested the operator's tools found it.

**How it showed.** `kedge halt` stopped a job at step 1 of 9 while `kedge run` was paused. When that went on, no leader answered for some seconds. It logged the halt, and still exited with 0.

**Cause.** An exit with 0 was told from a stop at the moment of the exit, by what was known then.

**Fix.** That is decided once the leader has been heard, in the same place as for [a signal](watched-stop-called-finished.md).

**Tests.** The script, and `TestAHaltThatIsHeardOfAfterTheExitIsAStop`.

**Cost.** None.
