# silent-decay-counts

Script: `test/privileged/copies/silent-decay-counts.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (rot, then a lost node).

**How it showed.** One byte rots in the partner's copy of a pin that waits for the store. A minute later its own node is lost, and so is the pin.

**Cause,** by the finder's reading. Only an idle file's first block is read (internal/node/tier/flaws.go:45).

**Fix.** None has been tried yet, and the script is expected to fail.
