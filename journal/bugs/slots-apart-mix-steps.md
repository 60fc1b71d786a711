# A late rank's slot was paired with a later step

Scripts: `review/slots-apart-mix-steps`, and `review/slots-far-apart`, which is open. A model that tested the clients and `kedge run` found the first. 0.3.0 has it too.

**How it showed.** Under `restart.{slot}.{rank}`, rank 0's step 5 was saved with rank 1's step 3, and the job resumed from that.

**Cause.** Once a listing had shown both slots of a rank, turns might have been missed, so its files were paired by their times for the rest of the launch. Drift looks the same.

**Fix.** Times now decide only for the listing that shows both slots. Where several nodes list, their reports come in any order, so times decide until the rank is seen to join the newest set.

**Test.** The first script.

**Still open.** If the others are two sets ahead in that very listing, it looks the same whether the rank has caught up or has not. Never to move the rank on would leave a job
whose watcher once missed two turns with no more checkpoints. The kernel's events could count the turns, but only on the writer's node, and only if it opens each file once. That was not built.

A model that tested the fix ran the first script on two nodes, each with its own directory, and the steps were still mixed, as in 0.3.0. Rank 1 is never seen to join the newest set
before it falls behind again, so times go on deciding. With a shared directory, the script passes on two nodes.
