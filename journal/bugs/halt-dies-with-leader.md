# halt-dies-with-leader

Script: `test/privileged/launch/halt-dies-with-leader.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (the launcher is paused too).

**How it showed.** `kedge halt` succeeds between two saves, the leader dies, and the job runs on.

**Cause,** by the finder's reading. control/coordinator/commands/commands.go:282-289.

**Fix.** None has been tried yet, and the script is expected to fail.
