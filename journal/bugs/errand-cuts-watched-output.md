# `kedge verify` under `kedge run` cuts the output of a finished watched job

Script: `test/privileged/launch/errand-cuts-watched-output.sh`.

**Found by** a model that tested the system.

The class is WRONG, and the trigger is ordinary: the patterns of `--watch` and `--output` are in the file of settings, or stay on the command line.

**Promise.** `kedge verify` only reads and mends checkpoints, and the code says that such commands "are no run of the job". Status 0 and "the job finished" mean that the job's results are in place.

**How it shows.** A watched job finishes at step 11, with its last set at step 9. `kedge run -- kedge verify` restores that set, cuts the rows of steps 10 and 11 from the output, says that the job finished, and exits with 0. The log names the cut and the rows are kept in `results.cut-1`, but no model follows to write them again. `kedge run -- kedge clean` cuts them too, and gives 70.

**Cause.** `config.Errand` does not turn watching off, so the watchers restore before the command as they do before the model.

Release 0.5.0 has it too.

**Fix.** `keepToErrand` drops every setting that is meant for the model, before anything is set up.

**Test.** The script, which was expected to fail before the fix.

**Cost.** None.

**Elsewhere.** By reading, `--take-over` would have stopped a running job for an errand, and `--clean`, `--chain`, `--requeue` and `--hang-after` applied too. They are dropped, and a library job's outputs are no longer moved for one.
