# A member restarted the agent that had its only copies

Script: `test/privileged/launch/diskless-member-wipes-survivor.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A diskless member loses the one rack that has two of its three nodes. `kedge run` restarts the survivor's agent, which had every copy. The job goes back from step 3 to step 1, and a pin is lost.

**Cause,** by the finder's reading. reserve.go:114.

**Fix.** The survivors keep their agents, go on as after `kedge recover`, and are joined by spares. See [One way out](../one-way-out.md).

**Cost.** None.

**Elsewhere.** That holds with disks too, where a restart could have cost copies that were not yet synced.
