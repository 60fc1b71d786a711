# A shrunk job sends its successor back to the queue

Script: `test/privileged/slurm/shrunk-job-sends-successor-back.sh`, which is expected to fail. A model found it.

**How it shows.** A chain's job shrinks for its last drain, and Slurm starts the successor on the nodes that were just given back. The successor requeues itself, so it loses its age, and excludes all of those nodes.

**Cause.** The successor goes by the holder's nodes as the chain recorded them, which a shrink does not update.

**Fix.** None has been tried yet. This one is proposed. Ask Slurm for the holder's nodes, or record the shrink before the nodes go.
