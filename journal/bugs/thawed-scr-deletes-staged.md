# A thawed SCR run deleted the live run's staged file

Script: `test/privileged/scr/thawed-scr-deletes-staged.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a freeze in a short window, and a slow store).

**How it showed.** A replaced run wakes and deletes the live run's staged shared file. Step 3 is listed as durable, and no run can restart.

**Cause,** by the finder's reading. client/scr/place.c:61, `remove_leftovers`: it removes every staging directory with the job's mark.

**Fix.** A run removes only what was staged before its own dataset, by that directory's clock, and only after a save. Kedge now also [holds](../holding-every-scr-file.md) the shared file.
