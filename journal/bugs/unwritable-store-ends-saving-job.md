# A store that took no writes ended a saving job

Script: `test/privileged/launch/unwritable-store-ends-saving-job.sh`. A model found it by reading, and another showed it on the real programs.

**How it showed.** If `kedge run` could not reach the leader while the store took no writes, it ended a job that was saving, after `--node-wait`.

**Cause.** `leaseWatch` counted a lease as still though nobody could renew it.

**Fix.** A lease counts as still only while `ledger.ProbeLease` succeeds, which is the rule that agents already had. A member of an ensemble judged its old agents by the same pulse, and now makes the same probe. That case has no script.

The first version wrote at every unanswered poll, under a new name each time, and gave the write one second. So each change of leader would have waited for writes, a slow store would have been littered, and its lease would never have counted as still. Now the first probe comes after 6 s, has 3 s, and always has the same name.

**Tests.** The script, which failed on 0.6.0, and `silent-nodes-outlast-node-wait.sh` for a cluster that is really dead.

**Cost.** One small write every 6 s while no leader answers. If the cluster is dead and the store takes no writes, `kedge run` waits until its launcher exits, the store mends or its deadline comes.
