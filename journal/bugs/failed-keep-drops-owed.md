# A `kedge keep` that timed out still deleted checkpoints

Script: `test/privileged/copies/failed-keep-drops-owed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge keep 2 --yes` times out on a read-only store. The next allocation has the long rule still, but three saved checkpoints that it names are gone, unlisted. `drain --wait` gives 0.

**Cause.** The collector went by a rule that only Raft had.

**Fix.** Retention keeps what any entry keeps that a later epoch could read. A reset already waited for the log, and a rollback takes effect only through it. See [one-gate.md](../one-gate.md).

**Cost.** A shorter rule frees no room during an outage.
