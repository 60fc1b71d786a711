# A job that polls for durability starves a pin's read-back, and loses its calls

Script: `test/privileged/copies/polls-starve-read-back.sh`. A model found it on the real programs. No release had it; [the gate](../one-gate.md) brought it.

**How it showed.** Behind a lagging store, 17 of the 24 calls after a pin were skipped for room. 0.5.0 skips none.

**Cause.** Each poll made the drain final. A final drain left no slot for the read-back, and did not give up its room to the pin either.

**Fix.** Only a drain that an operator or the job's end waits for goes first.

**Cost.** Ranks that wait for durability get half of the store while a pin is read back.
