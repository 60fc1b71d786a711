# `kedge run` waits twice for a cluster that cannot serve

Script: `removed-nodes-waited-twice.sh`. A model that worked on the last drain found it. It cost only time.

**How it shows.** Slurm takes two of three nodes away. `kedge run` waits out `--node-wait`, and its last drain then waits for the same cluster.
The leader refuses that drain once it has waited `--restore-wait` itself. With `--node-wait 45s`, the requeue came after 45 s by default, and after 90 s with `--restore-wait 10m`.

**Why it stayed open.** The plain fix is to skip the drain if the cluster still waits. But a cluster also waits when it will serve at the end of `--restore-wait`, and a drain that was skipped then would leave saved work on the nodes.
The status tells the two apart only in words for people, so a fix needs a field for that.

**Closed** with the field `too_few_nodes`. A job that has waited out `--node-wait` gives its drain up at once if the leader has heard from all nodes that are up, and they are too few.
