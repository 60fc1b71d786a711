# After an epilog of over 150 s, the pauses never grow

This is open. A model found it while it tested [the new endings](../one-ending.md). Its script takes 330 s, so it is not in the tree.

**How it shows.** A job with `--requeue` starts during an outage of its store, and the site's epilog takes 160 s. Each pause is then 5 minutes again. If every epilog is so slow, the job goes round the queue with no bound, and `stalled` is never sent. That happened in 2 of 2 tries. With an epilog of 100 s, the second pause was 15 minutes, as it should be.

**Cause.** Slurm shows the pause less the epilog, here 139 s for 300 s. That is further than `pauseSlack` from every pause of the series, so the series begins anew.

**A way to fix it.** An epilog only shortens what Slurm shows, so take the first pause that is no shorter. Slurm's own 2 minutes would have to be told apart. This has not been tried.
