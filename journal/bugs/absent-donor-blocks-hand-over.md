# A hand-over waited for the dead nodes of the one before

Script: `test/privileged/copies/absent-donor-blocks-hand-over.sh`. A model saw it once under faults, and another repeated it. Its trigger: an ordinary fault.

**How it showed.** The first allocation fell silent with the only copies of some kept checkpoints, and the job resumed in the second. A third then asked in vain for 100 s, while the status said OK.

**Cause.** `kedge run` did not hand a job on while it had donors, and such a donor stays for 20 times `--restore-wait`. Each new leader begins that wait again. By default it is as long as a successor waits.

**Tried, and taken back.** Once the job had resumed and a successor was ready, the donors got one `--restore-wait`, and were then listed as missed. The script passed, and they brought their checkpoints when they woke. But that weakened promise 16, and the simulation refused it in 3 of 2,000 seeds, once for a pin.

**Fix.** One `--restore-wait` after the job has resumed, `kedge run` hands it on even with donors. They go along as donors of the next epoch, and the log goes on naming what they owe. That had been turned down, since two allocations could then take the job back, "which nothing tests". That was wrong: the leader has always allowed it, and the simulation's launchers have always done it. A donor's `kedge run` now follows the job to its newest holder, so that it asks about the right one before it launches again.

**Cost.** All donors are released together. So the second allocation keeps its nodes for as long as the first is waited for, or until its own end. The third waits for the absent nodes before its launch and its restore, which took 19 s in the script.

**Elsewhere.** A second missed allocation replaced the first in that list. It is now added to it.
