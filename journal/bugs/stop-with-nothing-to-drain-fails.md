# A stopped job got an error's status, though it had nothing to drain

Script: `test/privileged/launch/stop-with-nothing-to-drain-fails.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** All nodes died while the newest checkpoint was durable. `kedge run` said "stopped, to be resumed", and exited with 3.

**Cause.** The last drain needs a leader even to find that nothing is due, and its failure replaced the status.

**Fix.** If that drain stands still, and the last status showed nothing that the store lacks, the status stays 75. The reason says that nothing could be drained, and names no checkpoint as durable.

**Cost.** None. A checkpoint that is known to be undrained still gives an error.
