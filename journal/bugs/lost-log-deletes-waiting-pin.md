# lost-log-deletes-waiting-pin

Script: `test/privileged/store/lost-log-deletes-waiting-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a lost log and a slow store).

**How it showed.** `recover` says to give pins again. That needs agents, and they delete the checkpoint as they start. `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/witness/notices.go:101 has nodes forget a pin once the log has it. control/coordinator/collect/dispensable.go:73 then collects it.

**Fix.** None has been tried yet, and the script is expected to fail.
