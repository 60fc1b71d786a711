# A file that rank 0 routed for all made every checkpoint fail

Script: `scr-shared-file-beside-own.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** Each rank routed its own file, and rank 0 one more that all opened. From the second checkpoint that one got a
path on rank 0's node. The script stands in for other nodes by refusing such a path.

**Cause.** Nothing tells such a file from one that only rank 0 writes.

**Fix.** If `SCR_CACHE_BYPASS` is unset and ranks route different numbers of paths, an invalid checkpoint sends the run's later ones
to their own paths. A failed restart is offered once more from there.

**Tests.** The script, which failed before the fix.

**Cost.** One checkpoint of the first launch still fails, and a program that aborts on that needs `SCR_CACHE_BYPASS=1`. A program
with uneven ranks that rejects a checkpoint is offered it twice.

**Not built.** Sending every uneven checkpoint to its own paths would put the many programs whose rank 0 writes a header on the file
system.
