# many-same-fields-never-save

Script: `test/privileged/bindings/many-same-fields-never-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With 5,000 `same` fields nothing is saved. The manual allows 65,536, and says that over 4,096 only fixes the count of ranks.

**Cause.** An atlas lists at most 4,096 arrays, since every node's report has it, and the chart refused one more.

**Fix.** An atlas with more lists none, and binds the checkpoint to its layout, as too many outputs do. To list the first 4,096 would give readers arrays that lack other bundles' blocks.
A node still checks all of its own ranks. Between nodes, two digests stand for the arrays. [Every rank must have each array](many-arrays-hide-anothers-value.md). See `TestTooManyArraysBindTheLayout`.

**Cost.** Readers must take such a checkpoint rank by rank. Blocks of different nodes are not checked for overlap. Each rank gets back just what it saved, so that cannot give a wrong restore.
