# What the first tests of shrinking found

[keepers.md](../keepers.md) has the design. None of these was in a release.

**A trial request spoiled the real one.** To learn early whether the site allows it, `kedge run` first asked Slurm to keep every node. Slurm counts that as a resize, and marks the job as waiting for its new row in the accounting database. With no database, 22.05 never clears that mark, and answered the real request with "try again" for the whole drain. Now only the site's settings are read beforehand. `test/privileged/slurm/shrunk-job-comes-back-whole.sh` found it.

**A kept checkpoint was listed as lost.** Keepers at first gathered only what was bound for the store. The fault suite's checker, which knows nothing of shrinking, failed three of four scenarios for the older of the last two saved.

**Bundles were listed as short of copies while keepers gathered,** since leavers count for no domain. They still had their copies, so the list and the status now count them.

**A keeper fetched past its room.** The copies of a call that not all ranks have made are of no checkpoint, and stay until another run begins. The simulation found that they were left out of the sum (1 seed in 90).

These scripts guard the rest:

- `test/privileged/slurm/shrinking-refused.sh`
- `test/privileged/slurm/keepers-outlive-losses.sh`
- `test/privileged/slurm/shrunk-chain-comes-back-whole.sh`
- `test/e2e/launch/shrinks-on-hosts.sh`
