# A row whose rounded time equals its set's label comes twice

Script: `test/privileged/watch/watch-lone-record-rounded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A row whose rounded time equals the set's label comes twice. Status 0.

**Cause,** by the finder's reading. watched/digits.go:26.

**Still open.** Before a restart, this program writes just what `watch-logs-after-its-set` does, whose row must stay. The script's wait could end before the set was saved, so that it passed by chance. It now waits for the save.
