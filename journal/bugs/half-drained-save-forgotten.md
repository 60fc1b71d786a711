# A half-drained checkpoint was forgotten with its first bundle's node

Script: `test/privileged/copies/half-drained-save-forgotten.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, above 16 nodes.

**How it showed.** An allocation ends in the middle of a pin's drain. The next has 15 of the 16 working nodes and no keeper, and the 16th shard is in the store. The restore takes the older step without a word, and the pin is listed as lost, though every shard is in reach.

**Cause.** Only keepers and the first bundle's holders had the record. The store could stand in for that bundle, but had no record until the manifest.

**Fix.** If some nodes are no keepers, a drain writes the record before the first bundle. The next epoch adopts it once the nodes and the store have every bundle between them. To adopt it at once would list a lost checkpoint after each allocation that ended in a drain.

**Cost.** One more small file for each drain of a job with over 16 nodes.
