# A pin that waited on the nodes was deleted after the log was lost

Script: `test/privileged/store/lost-log-deletes-waiting-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a lost log and a slow store).

**How it showed.** `recover` says to give pins again. That needs agents, and they delete the checkpoint as they start. `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/witness/notices.go:101 has nodes forget a pin once the log has it. control/coordinator/collect/dispensable.go:73 then collects it.

**Fix.** `kedge recover` logs the range of IDs that the lost part may have pinned (`Ledger.recovered`). A leader pins each whole checkpoint in it that the nodes bring, before it collects any.

**Test.** The script, which fails on 0.5.0.

**Cost.** Those checkpoints are drained, usually two more.

**Elsewhere.** See [What `kedge recover` assumes](../recover-doubts-history.md).
