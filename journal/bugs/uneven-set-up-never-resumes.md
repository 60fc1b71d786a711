# A job whose ranks had uneven set-ups could never resume

Script: `uneven-set-up-never-resumes`. A model found it.

**How it showed.** If some ranks came to `kedge_restore` more than `--attempt-deadline` after the others had their bytes, the restore failed on all, at every launch.

**Cause.** The limit did not ask whether the late ranks were connected.

**Fix.** A run's first restore waits for as long as every rank is connected, and none has gone on to a checkpoint. Later restores keep the limit, since a rank that tries again alone must get its error.

**Test.** The script.

**Cost.** A program in which some ranks never call `kedge_restore`, and wait for the others, now hangs in place of failing.
