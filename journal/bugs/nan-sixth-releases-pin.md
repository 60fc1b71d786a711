# nan-sixth-releases-pin

Script: `test/privileged/copies/nan-sixth-releases-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After four harmless warnings, a real blow-up begins with two NaNs. A sixth warning releases its pin before they spread.

**Cause,** by the finder's reading. format/floats/blowup.go:92 judges by the share of NaNs at that moment.

**Fix.** None has been tried yet, and the script is expected to fail.
