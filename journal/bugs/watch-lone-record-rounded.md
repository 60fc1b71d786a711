# A row whose rounded time equalled its set's label came twice

Script: `test/privileged/watch/watch-lone-record-rounded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A row whose rounded time equals the set's label comes twice. Status 0.

**Cause,** by the finder's reading. watched/digits.go:26.

**Fix.** Before a restart, this program writes just what `watch-logs-after-its-set` does, whose row must stay. But a resumed launch shows the difference, by writing the same bytes again. That launch is ended before it saves, and the next cuts the record too. So such a program pays a second launch, and its work up to a save, for each resume. A record that comes again [with other bytes](watch-rounded-record-differs.md) is not seen. The script could pass by chance, since its wait did not always last until the save. Now it does.

**Since then,** no bytes are compared, and the script gives [`--output-again cut`](../watched-outputs-by-rule.md#a-repeated-time).
