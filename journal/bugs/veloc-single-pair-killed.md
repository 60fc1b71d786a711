# veloc-single-pair-killed

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Process 0 had noted version 3 as saved (by a wait), and process 1 had not. With an empty store they started at steps 3 and 0; with 0.3.0 at 3 and 3. The fix's test has one process.
- **Cause.** client/veloc/persistent.c: persistent_find picks a version that ANY process noted, but link_is_whole demands the process's OWN note be SAVED.
- **Fix.** None yet.
- **Test.** `test/bugs/review/veloc-single-pair-killed.sh`.
