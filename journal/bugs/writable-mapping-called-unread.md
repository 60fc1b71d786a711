# A program that maps its restart file for writing is said not to read it (still open)

Script: review/writable-mapping-called-unread. A model that tested the second round of fixes found it.

**How it shows.** A program reads its restart file through a shared, writable mapping, which is the default of `np.memmap`. Its rehearsal ends with 22, and by the code each relaunch pins a checkpoint. Release 0.3.0 said EXACT.

**Cause.** Linux reports no read through a mapping, and reports the end of this one as a writer's close.

**Why it is open.** Such a mapping could count while the file is unchanged. But a program that starts over, and maps both of its slots before it writes one, looks the same. It would pass its rehearsal,
and its sets would push the job's work out with no pin. So no fix was built, and the rehearsal's message now gives the way on: open the file for reading only, as the script's control does.
