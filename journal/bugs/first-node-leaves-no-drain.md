# A job whose first node died was requeued with no drain

Script: `test/privileged/launch/first-node-leaves-no-drain.sh`. A model had noted it in 0.5.0. Its trigger: an ordinary fault.

**How it showed.** Step 3 was saved, and the other nodes had all of it. When the job was requeued, the store had only step 1.

**Cause.** Only `kedge run` drained, and it had died with that node. A guard requeued the job as soon as Slurm gave the node up.

**Fix.** The guard first has the surviving agents drain. It stops if no leader answers, if most nodes are gone, if no byte moves for a minute, or two minutes before the time limit. With `--same-nodes` it does not drain.

**Test.** The script, which failed before the fix.

**Cost.** The requeue waits for one drain, as it does at a time limit. In an ensemble, the first member whose drain ends has the whole job requeued, so the others may still be cut short.
