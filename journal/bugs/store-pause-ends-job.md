# A short stall of the store stopped a job early

Script: `store-pause-ends-job.sh`. A model that tested [an earlier fix](deadline-forgets-rule.md) found it. It came with that fix, and was never released.

**How it showed.** The store stood still for 8 s, and the job stopped after 10 s of its 100.

**Cause.** The stalled drain's time was counted for each checkpoint that the stall had left owed.

**Fix.** Those go by the shorter of the last two whole drains.

**Test.** The script, and `TestOneStalledDrainDoesNotCountForAllThatWait`.

**Cost.** A store that becomes slow for good is believed one drain later.

**The script is gone.** It depended on the machine's speed, and failed at a load of 185. `TestAStallOfTheStoreDoesNotStopAJobEarly/owed` plays its figures on a clock of its own, and fails if what is owed goes by the stalled drain's time.
