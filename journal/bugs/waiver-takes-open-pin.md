# waiver-takes-open-pin

Script: `test/privileged/copies/waiver-takes-open-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** `kedge unpin --missed`, given for an old missed pin, also cancels the debt of a pin that is being saved and has returned `KEDGE_OK`. If a crash cuts that save short, the pin is gone and unlisted, and `drain --wait` gives 0. With one domain the window is a whole drain.

**Cause,** by the finder's reading. control/catalog/checkpoints.go:183 closes every entry, though the status hides the open ones.

**Fix.** None has been tried yet, and the script is expected to fail.
