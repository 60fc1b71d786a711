# An import ignored the checksums that its export had

A model found it, on the real programs.

**How it showed.** With one bit flipped in the key `listed`, a changed restart file of a watched job was imported, and became durable. An import whose `contents.json` was a FIFO never ended.

**Cause.** Only the summary said whether there were checksums, and a watched export of one node may lack them.

**Fix.** An export that has `contents.json` is checked by it, and that must be a plain file.

**Test.** `test/privileged/access/import-misses-its-checksums.sh`.

**Cost.** None.

**Elsewhere.** Any other export that lists no checksums was refused already.
