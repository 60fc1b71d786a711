# A job that names a finished output again stands still while the store is down, and then fails

Script: `test/privileged/outputs/drop-waits-for-store.sh`.

**Found by** a model, as a tester.

**Class:** HANG. The trigger is an ordinary fault: the store is down.

**Promise:** The promises say that with two domains or more, saves and restores go on while the store is down. They list what waits for the store, and a drop is not among those.

**How it shows:** At each step a model names its output, adds a row, drops it, and saves, as the manual now allows. The store is killed once step 1 is durable. The next `drop` waits for all of `KEDGE_REQUIRED_TIMEOUT`, which is 10 minutes by default, and fails with "this run could not take the output over". Nothing more is saved.

**Cause:** `kdg_stage_berth` in client/c/outputs/takeover.c needs the word of the store whenever any file has the name, even one that this very run has finished. `await_takeover` in output.c then waits for that word.

**Release 0.5.0:** It has this bug too.

**Fix.** Every takeover now goes by the rule that a restore's had: it needs the store only if some version has a later epoch's stamp, another store's, or none.
To excuse only what this very run has finished would still stop a job that was launched again during the outage.

**Cost.** A replaced allocation that is cut off from the store can now add to a finished output until its successor [has restored](replaced-allocation-adds-to-finished-output.md), as it could already cut a live one by restoring. The successor then goes on from its own mark.
Without extended attributes no finished file has a stamp, so such a drop still waits.
