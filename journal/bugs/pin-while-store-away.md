# pin-while-store-away

Script: `test/privileged/copies/pin-while-store-away.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin is reported saved during an outage, after `KEDGE_UNRECORDED`. On other nodes it is neither kept nor missed, and `drain --wait` gives 0.

**Cause,** by the finder's reading. control/coordinator/witness/confirm.go:93 lets the nodes stand in for the store, for pins too.

**Fix.** None was built. Withholding "saved" until the store has the pin conflicts with `unrecorded-pin-drains`, and with saving through an outage. The script is expected to fail.
