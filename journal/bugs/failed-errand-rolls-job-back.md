# A mistyped command under `kedge run` rolls a healthy job back

Script: `test/privileged/launch/failed-errand-rolls-job-back.sh`.

**Found by** a model that tested the system.

The class is WRONG, and the trigger is ordinary: `fall-back` in the file of settings, and a command that fails.

**Promise.** A restore never goes behind the newest durable checkpoint unless the user goes back (promise 4). `--fall-back` is for a job that keeps crashing, and the code says that such commands "are no run of the job".

**How it shows.** A job has finished at step 30. The operator gives `kedge run -- kedge pin ID` with a wrong ID. The command is launched three times, and `kedge run` then says that the job failed three times, and rolls it back to step 20. Step 30 is pinned but passed over, so the next restore takes step 20. By the code, any other command that fails does the same.

**Cause.** `supervisor.Config.Errand` is heeded only in `doubtFinish`. `fail` and `fallBack` treat the command's exit status as a crash of the model.

Release 0.5.0 has it too.

**Fix.** An errand's failure is final, so it is never launched twice, and it has no `--fall-back`.

**Test.** The script, which was expected to fail before the fix.

**Cost.** An errand that loses its node has to be given again.
