# A restore gave up before a hung disk was found sick

Script: `rollback-before-disk-is-sick`. A model that tested the node's data path saw it now and then, and one that fixed the agent made it repeat.

**How it showed.** A disk hung, a checkpoint was saved, and the job was at once rolled back and launched. The restore failed for want of memory. After a gap of 3 s it did not.

**Cause.** The newest copy had the node's only buffer, and is handed to a neighbor only once the disk has kept a write waiting for 5 s. The restore waits `--restore-wait` for a buffer while nothing moves, and that was 2 s.

**Fix.** While a copy still waits for a disk that is not known to be sick, the restore waits those 5 s as well.

**Test.** The script.

**Cost.** Such a restore that can get no buffer fails 5 s later.
