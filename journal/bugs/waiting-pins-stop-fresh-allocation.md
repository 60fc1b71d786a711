# Nine waiting pins stop a job at the start of an allocation of any length

Script: `test/privileged/deadline/waiting-pins-stop-fresh-allocation.sh`.

**Found by** a model that tested the system.

The class is PROMISE, and the trigger is ordinary: pins that wait for a slow store when an allocation ends or hands over.

**Promise.** The same command resumes a job, and Kedge stops it only as the deadline nears, allowing "1.5 times the measured drain for each checkpoint that the store is owed" (docs/run.md).

**How it shows.** After a power cut, 14 small pins are only on the nodes' disks. The next `kedge run`, with 12 hours to go, says "stopping: the deadline is in 11h59m59s, with 14 pins to drain first" before its first launch. The drains take 30 s. It exits with 75, and says that the job needs a longer allocation, which also calls off any requeue. Two chains in Slurm did the same with nine pins, 2 s and 4 s into their 12 hours, and gave their nodes up.

**Cause.** Until a drain has been measured, `stopper.drainLead` allows a tenth of the whole allocation for the last checkpoint and for each pin. A new `kedge run` has no measurement, and a stop is never called off when one comes.

Release 0.5.0 has it too.

**Fix.** Until a drain's rate is known, all pins together get four tenths of the allocation at most, unless the drain under way shows that they need more. So a guess alone never stops a job before about the middle, and the pins have been draining all that time.

**Test.** The script, which was expected to fail before the fix.

**Cost.** None.
