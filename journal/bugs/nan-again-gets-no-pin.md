# nan-again-gets-no-pin

Script: `test/privileged/copies/nan-again-gets-no-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An array gains one harmless NaN at step 2, and turns wholly to NaNs at step 41. There is no new pin, and only steps 1, 49 and 50 are left. It takes no moving mask, and only one warning.

**Cause,** by the finder's reading. format/floats/blowup.go:47 begins a new blow-up only for a region that the last one lacks, however long that has lain still.

**Fix.** None has been tried yet, and the script is expected to fail.
