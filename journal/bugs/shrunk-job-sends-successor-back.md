# A shrunk job sends its successor back to the queue

Script: `test/privileged/slurm/shrunk-job-sends-successor-back.sh`. A model found it.

**How it showed.** A chain's job shrinks for its last drain, and Slurm starts the successor on the nodes that were just given back. The successor requeues itself, so it loses its age, and excludes all of those nodes.

**Cause.** The successor goes by the holder's nodes as the chain recorded them, which a shrink does not update.

**Fix.** The chain's state gets the holder's remaining nodes before Slurm is given the others.

**Cost.** One write to the store before the nodes go.
