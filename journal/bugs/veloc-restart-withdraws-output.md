# A VeloC restart withdrew the job's output

Script: `test/privileged/veloc/veloc-restart-withdraws-output.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault. Kedge promises that after a restore an output has exactly the checkpoint's rows, and that `kedge run --output` joins them to the later ones.

A VeloC program with one name is killed after step 7, and again after step 17. The job ends with 0, and its output has only rows 16 to 20. The others are in a cut, of which nothing is said, and the manual tells the user to delete cuts.

The cause is that `entries_restore` (client/veloc/entries.c:99) calls `kedge_unprotect` for each saved region that VeloC did not ask for. The output's mark is one, so the first restart withdraws the output, and no later checkpoint has it. The script needs veloc-diarist.c.

**Fix.** A restart gives up only VeloC's own entries.
