# An export gave an older step while the cluster was starting

Script: `export-ignores-waiting-cluster`. A model that tested the operator's tools found it.

**How it showed.** Step 10 was durable and step 20 saved when all nodes lost power. With fewer than half of the agents back, `kedge export` wrote step 10 as the newest,
exited with 0 and gave no warning. `kedge drain --wait` waits or fails in the same state. `kedge status` is CRITICAL, but also says "nothing that was saved: step 10 is safe".

**Promise.** `kedge export` "writes the newest checkpoint" (data.md), and if a cluster runs, "a checkpoint that is only saved is drained first" (its help).

**Cause.** `archive.OpenDurable` went by the checkpoints in a status, which a leader answers before it has taken in the nodes' records. It did not look at `Status.Waiting` or `Status.Gathering`.

**Fix.** While either is set, export sends a `LIST`, which the leader holds back until it knows, and then asks for the status again. If too few nodes come within `--restore-wait`,
it fails as `kedge drain` does, and names the ID of the newest in the store. A durable checkpoint that is named by its ID needs no leader, as before. Where no leader answers at all, export still warns and goes on.

**Other readers of a status.** `kedge import` had the same mistake (`import-replaces-unheard-run.md`). The risk in `kedge status` and the dashboard is now "unknown" while no run is going on
and the cluster waits, or the newest checkpoint is out of reach. The leader itself holds back pin, unpin, rollback, reset, keep, clean, drain, verify and restore-plan, and `kedge.open` promises only the newest durable checkpoint.

**Tests.** The script, which now accepts no other message than the warning of no leader, and two cases of `TestWhatADeadRackWouldCost`.

**Cost.** An export of the newest checkpoint can wait for `--restore-wait` while agents start, and for a few seconds after a change of leader.

**0.3.0** did the same.
