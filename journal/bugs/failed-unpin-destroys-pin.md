# A `kedge unpin` that timed out still deleted the copies

Script: `test/privileged/copies/failed-unpin-destroys-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge unpin` of an undrained pin times out, since the log cannot be written or the epoch ends. In the next epoch the checkpoint is still pinned, but its copies are gone. `drain --wait` and `clean` exit with 7 until it is unpinned again.

**Cause.** The collector went by an unpin that only Raft had.

**Fix.** Retention keeps what any entry keeps that a later epoch could read. A reset already waited for the log, and a rollback takes effect only through it. See [one-gate.md](../one-gate.md).

**Cost.** An unpin frees no room during an outage.
