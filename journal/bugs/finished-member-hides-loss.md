# A finished member whose checkpoint was lost exited with 0

Script: `test/privileged/launch/finished-member-hides-loss.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A finished member's last checkpoint is purged and listed as lost. Its `kedge run` still exits with 0.

**Cause,** by the finder's reading. member.go:84. The mark at :114 leaves out the checkpoints' state.

**Fix.** A member is skipped only if the store lists its last checkpoint and every pin as durable. Otherwise it is run, and gets the verdict of any job.

**Cost.** A listing of the store for each member that is skipped.
