# An operator's command under `kedge run` gave 70

Script: `test/privileged/launch/command-under-run-gets-70.sh`.

**Found by** a model, as a tester.

**Class.** It is a PROMISE, and a regression. The trigger is plain use.

**Promise.** Status 70 means that the job failed. With no agents, the error of `kedge rollback` and `kedge pin` says that a checkpoint on the nodes "needs running agents, as under `kedge run`". The changelog has the new rule, but that advice and this use were not adapted to it.

**How it shows.** A job is halted. Then `kedge run -- kedge drain --wait`, `verify`, `rollback` and `clean` each do their work and exit with 0, and each `kedge run` gives 70. From then on `kedge status` says that `kedge run` gave up. A script such as `kedge run -- kedge rollback ID && sbatch job` stops there.

**Cause.** `doubtFinish` in internal/launch/supervisor/outcome.go gives up on any command that neither restored nor saved in an unfinished job.

**Release 0.5.0.** It does not have the bug: each status is 0.

**Suggested fix.** If the command is `kedge` itself with an operator's verb, give its status, and leave the notice of the job as it was.

**Fix.** A command that is `kedge` itself with an operator's verb, alone or under a launcher, is no run of the job. It needs no restore for status 0, and leaves the notice as it was.

**Test.** The script, which failed before the fix.

**Cost.** Inside a script such a command is not recognised, and still gives 70 in an unfinished job.
