# A check let a half-filled set be saved

Script: `test/e2e/watch/checked-set-saved-torn.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** With `--check netcdf`, a model that fills a set after it has made the next died at that moment. The job ended with 0 and the sum 15 for 121. With a size as its check it was exact.

**Cause.** A format or a command made a set count after one later set, though neither can tell cells that were never filled.

**Fix.** Only `--done` hastens a set. See [the rules for sets](../no-set-unsaved-in-silence.md). `TestNoCheckVouchesForASetThatADeathHasClosed` tries it at random.

**Cost.** Such a job loses one more interval at each failure, and keeps one more set in memory.
