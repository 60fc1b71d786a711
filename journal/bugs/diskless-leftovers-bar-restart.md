# Diskless agents that are left over keep the job from being resumed

Script: `test/e2e/launch/diskless-leftovers-bar-restart.sh`. A model found it while it tested [a related fix](lost-launcher-with-most-nodes.md). Release 0.7.0 fails too.

**How it showed.** `kedge run` died with most of its diskless hosts, and with part of the newest checkpoint. The other agents stayed even after a halt, and the job's command ended with 75 each time.

**Cause.** Diskless agents left only once the job was idle, and a checkpoint that is out of reach is never drained.

**Fix.** They also leave once the user has halted the job, the leader has refused the drain for what is out of reach, nothing whole is left to drain, and nothing has moved for a minute. The job's own command gives that halt, if it finds the job abandoned and the drain at a standstill.

**Cost.** Hosts that were only paused can no longer complete that checkpoint after the user's word.
