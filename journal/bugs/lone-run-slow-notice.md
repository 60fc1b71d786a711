# A run on one machine made no claim if the store was slow

Script: `lone-run-slow-notice.sh`. A model that tested [the fix for runs on one machine](lone-run-makes-no-claim.md) found it. It was never released.

**How it showed.** The store took 2 s to give its notice. A rank of the run before thawed and appended, and the job ended with 0.

**Cause.** With no notice, the last launch's number was 0. Only a launch on several nodes fell back on the clock.

**Fix.** The clock stands for the last number whenever the notice cannot be read.

**Test.** The script.

**Cost.** Such a run waits 5 s if it has outputs, even if the job has never left one machine.
