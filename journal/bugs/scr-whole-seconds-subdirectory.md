# Two SCR writes below a routed directory were taken for one

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Two checkpoints in one second wrote restart/level0/state.N, with `restart` routed and SCR_CACHE_BYPASS=1. Deleting the first left no file. It passes with nanosecond times, and with files directly in `restart`. The script needs two checkpoints within a second in one of three tries.
- **Cause.** client/scr/dataset.c, prepare_own_path: it waits on the routed directory's own time, which a rename into a subdirectory does not change.
- **Fix.** If a routed directory's time is a whole second, the library also waits out the second in which the last dataset was
  completed, or `SCR_Init` was called. Looking at every file below it was not built: each rank would walk a directory that all share.
- **Test.** `scr-whole-seconds-subdirectory.sh`, which failed before the fix.
- **Cost.** On such a file system, a checkpoint that routes a directory waits up to a second if it closely follows another dataset
  or `SCR_Init`.
