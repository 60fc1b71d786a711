# `kedge run` waited without end for nodes that were all silent

Script: `test/privileged/launch/silent-nodes-outlast-node-wait.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** All four hosts froze. With `--node-wait 10s`, it still waited 110 s later.

**Cause.** `supervise` had no case for a launch that has not exited while no leader answers.

**Fix.** While no leader answers, it reads the lease. Once that has stood still for `--node-wait`, and a minute at least, it ends the launch and stops. A plain time limit was weighed, but would end a job that is saving while only this machine is cut off.

**Cost.** By reasoning: two reads of the store for each poll that gets no answer. If the store is away too, it still waits.
