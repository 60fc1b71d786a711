# half-drained-save-forgotten

Script: `test/privileged/copies/half-drained-save-forgotten.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, above 16 nodes.

**How it showed.** An allocation ends in the middle of a pin's drain. The next has 15 of the 16 working nodes and no keeper, and the 16th shard is in the store. The restore takes the older step without a word, and the pin is listed as lost, though every shard is in reach.

**Cause,** by the finder's reading. The first bundle's holders keep the record, but the store can stand in for that bundle and has no record until the manifest (control/coordinator/copies/copies.go:189, control/epoch/claim.go:191).

**Fix.** None has been tried yet, and the script is expected to fail.
