# watch-lone-record-rounded

Script: `test/privileged/watch/watch-lone-record-rounded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A row whose rounded time equals the set's label comes twice. Status 0.

**Cause,** by the finder's reading. watched/digits.go:26.

**Fix.** None has been tried yet, and the script is expected to fail.
