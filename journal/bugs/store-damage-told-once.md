# store-damage-told-once

Script: `test/privileged/copies/store-damage-told-once.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `verify` calls a pin lost while the store log is read-only. The only voter restarts. The pin is durable again, the status is OK, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/inspect/verify.go:219 notes it only in the epoch's own state until the log takes it.

**Fix.** None has been tried yet, and the script is expected to fail.
