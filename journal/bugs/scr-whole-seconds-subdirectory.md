# scr-whole-seconds-subdirectory

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Two checkpoints in one second wrote restart/level0/state.N, with `restart` routed and SCR_CACHE_BYPASS=1. Deleting the first left no file. It passes with nanosecond times, and with files directly in `restart`. The script needs two checkpoints within a second in one of three tries.
- **Cause.** client/scr/dataset.c, prepare_own_path: it waits on the routed directory's own time, which a rename into a subdirectory does not change.
- **Fix.** None yet.
- **Test.** `test/bugs/review/scr-whole-seconds-subdirectory.sh`.
