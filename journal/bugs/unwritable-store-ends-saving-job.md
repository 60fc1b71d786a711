# A store that takes no writes ends a saving job

Script: `test/privileged/launch/unwritable-store-ends-saving-job.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** If `kedge run` cannot reach the leader while the store takes no writes, it ends a job that is saving, after `--node-wait`.

**Cause.** `leaseWatch` counts a lease as still though nobody could renew it.

**Still open.** No fix was built. The likeliest is to count only while `ledger.ProbeLease` succeeds.
