# A VeloC job that 0.3.0 left in the middle of a round cannot name its common version

Script: review/veloc-upgrade-mid-round. A testing model saw it, and one that reviewed the VeloC fixes wrote the script. **It is open.**

**How it shows.** Under 0.3.0 a program crashed between `ocean` 30 and `ice` 30. After the upgrade it asks for `ocean` 20, and is told that this is not kept. It fails under 0.3.0 too.

**Cause.** The checkpoint of `ice` 20 carries `ocean` 20, but a label of 0.3.0 does not say so. The library can read the entries only of the checkpoint that a restore would take.

**Why it is open.** No fix was written. The library could guess from the other name's step, but it would have to roll the job back to check that, and `VELOC_Restart_test` would answer with a guess.
Nothing is lost, and `kedge rollback --step 20` lets the job go on, as the script shows with `CONTROL=1`.
