# One harmless NaN cost a later blow-up its pin

Script: `test/privileged/copies/nan-again-gets-no-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** An array gains one harmless NaN at step 2, and turns wholly to NaNs at step 41. There is no new pin, and only steps 1, 49 and 50 are left. It takes no moving mask, and only one warning.

**Cause.** After a quiet spell, a gain began a new blow-up only in a region that the last one lacked.

**Fix.** Any gain after a quiet spell begins one. The story "one that lies still, and then runs" demanded the old answer, and now demands both pins.

**Cost.** More pins; [nan-sixth-releases-pin](nan-sixth-releases-pin.md) has their bound.
