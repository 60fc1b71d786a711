# An SCR checkpoint swept away the link to the job's store

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** restart/store was a link to another directory. After step1 it was in .kedge-kept/TIME/restart/store. Under `kedge run --store restart/store` the job then made no progress after step1 ("store has vanished") for ten minutes, until it was ended; with 0.3.0 it finished in a second.
- **Cause.** client/scr/aside.c, sweep: it compares the entry's unresolved path with the store's real path.
- **Fix.** The sweep passes over a symbolic link that leads to the store, to a directory in the store's name, or above either.
- **Test.** `scr-sweeps-link-to-store.sh`, which failed before the fix.
- **Cost.** Such a link stays in a routed directory even if the job does not use it.
