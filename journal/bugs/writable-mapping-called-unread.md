# A program that maps its restart file for writing was said not to read it

Script: writable-mapping-called-unread. A model that tested the second round of fixes found it.

**How it showed.** A program reads its restart file through a shared, writable mapping, which is the default of `np.memmap`. Its rehearsal ends with 22, and by the code each relaunch pins a checkpoint. Release 0.3.0 said EXACT.

**Cause.** Linux reports no read through a mapping, and reports the end of this one as a writer's close.

**Fix.** A fixed name is only ever renamed into place, so a writer's close or a writable mapping of such a file now counts as reading. A first try did so for all names but slots, and passed `rehearse-starts-over`'s program, which writes its first step's file again.

**Test.** The script.

**Cost.** None. With a label, a mapping must still be for reading only: a program that starts over, and maps both of its slots before it writes one, looks just like one that reads them.
