# diskless-member-wipes-survivor

Script: `test/privileged/launch/diskless-member-wipes-survivor.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A diskless member loses the one rack that has two of its three nodes. `kedge run` restarts the survivor's agent, which had every copy. The job goes back from step 3 to step 1, and a pin is lost.

**Cause,** by the finder's reading. reserve.go:114.

**Fix.** None has been tried yet, and the script is expected to fail.
