# A replaced allocation adds rows to a finished output after its successor has ended

Script: `test/privileged/outputs/replaced-allocation-adds-to-finished-output.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is unusual. A suspended allocation wakes while the store hangs, after the job has run to its end on other hosts. It names an output again that it had finished, and that the successor never named.

**Promise:** 9 and 15. Old state cannot mislead the job, and a rank of an earlier run cannot reach an output by the path that Kedge gave it.

**How it shows:** The successor ends with 0, and `events.txt` has step 1. Later it has the steps 1 and 4, though no checkpoint has that row. No saved row is lost.

**Cause:** The file still has the old epoch's stamp, so `kdg_stage_berth` lets the old leader vouch. A successor's restore does not stamp a finished output that it leaves alone. drop-waits-for-store.md gives this as a cost, but the promises and the known issues do not.

**Regression:** Yes, from f81358f4. Release 0.5.0 passes.

**Fix.** A restore raises the epoch in the stamp of each output that its checkpoint has finished, so the old allocation needs the store's word.

**Cost,** by reasoning: a new allocation sets one more attribute on each finished output. One that only lost work has finished keeps its stamp.
