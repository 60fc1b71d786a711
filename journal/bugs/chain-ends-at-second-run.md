# A successor's second `kedge run` ended the chain

Script: `test/privileged/launch/chain-ends-at-second-run.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** In a successor, a script's second `kedge run --chain` exits with 75, since its predecessor is gone (or with 2, if its command differs). Nothing is queued, and the campaign stands still.

**Cause,** by the finder's reading. slurm/chain.go:75, chain.go:44.

**Fix.** A job has no predecessor once the log of the store that it was to take over names its own allocation.

**Cost.** One read of that log.
