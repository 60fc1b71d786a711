# A restore filled the pages that the program had never touched

Script: `restore-fills-untouched-pages`. A model that tested sites' habits found it.

**How it showed.** A rank that used 6 MiB of a 128 MiB array had all 128 after a restore, so a limit that held the first launch need not hold the second.

**Fix.** A restore writes a page of zeros only if the array has other bytes there. To read an untouched private page maps the kernel's page of zeros, which takes no memory.
Regions, fields, strided fields and resharded blocks all go through that one copy. The rank now has 6 MiB after the restore too.

**Rejected.** Asking `mincore` which pages exist would be wrong for a page that is swapped out or backed by a file. `MADV_DONTNEED` would be wrong for shared and pinned memory.
Comparing every page first would fault twice on each. The values of an array go in before its zeros, since some kernels split the huge page of zeros at the first write. That was not measured.

**What is left.** Reading shared memory gives it pages, as the save already does. VeloC's drop-in restores through that copy too (`veloc-fills-untouched-pages`, where the rank had 128 MiB for 8).
Its own buffer is still filled whole by `VELOC_Checkpoint_mem`, and by a restart from `persistent`.
