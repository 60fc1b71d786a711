# scr-sweeps-link-to-store

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** restart/store was a link to another directory. After step1 it was in .kedge-kept/TIME/restart/store. Under `kedge run --store restart/store` the job then made no progress after step1 ("store has vanished") for ten minutes, until it was ended; with 0.3.0 it finished in a second.
- **Cause.** client/scr/aside.c, sweep: it compares the entry's unresolved path with the store's real path.
- **Fix.** None yet.
- **Test.** `test/bugs/review/scr-sweeps-link-to-store.sh`.
