# An operator's command under `kedge run` is started once for each rank, and fails

Script: `test/privileged/launch/errand-runs-once-for-each-rank.sh`.

**Found by** a model that tested the system.

The class is PROMISE, and the trigger is plain use.

**Promise.** Kedge's errors say that a command "needs running agents, as under `kedge run`", and `kedge run` has a list of such commands.

**How it shows.** On a job of 16 ranks, `kedge run -- kedge rollback --step 10` starts 16 rollbacks. They replace each other, and those that lose say that the rollback did not take effect. Each one that wins counts as progress, so there are many relaunches. The end is status 70, with 18 to 91 rollbacks committed and listed. `kedge run -- kedge export out` also gives 70, and may be killed before it is whole. The tests of such commands all have one rank.

**Cause.** `runner.run` sets `config.Errand`, but leaves the site's shape alone. The layout takes the number of ranks from the checkpoints, and starts any plain program once for each.

Release 0.5.0 has it too.

**Fix.** An errand is started once, on the first node. The job's shape stays, so a member of an ensemble still gets all its nodes.

**Test.** The script, which was expected to fail before the fix.

**Cost.** None. A launcher before the command still starts as many as it is told to.
