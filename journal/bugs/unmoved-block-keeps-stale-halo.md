# On a new layout, a block that has not moved gets its own stale halo

Script: `test/e2e/restore/unmoved-block-keeps-stale-halo.sh`. A model found it, as a tester. Its trigger is plain use. A program that exchanges its halos before its save, or after its restore, is not affected.

**How it shows.** The blocks that have moved get their neighbours' cells in their halos. One that lies where it did gets the halo that it saved.

**Cause.** Such a block is filled from its own saved bytes, both by the library and by the first rule in `internal/format/atlas/halo.go`.

**Built, and undone.** The library asked the agent for every block, as on a new layout. That rule still gave the saved halo, so the script failed as before. An unchanged layout was also reported as changed.

**Why no fix serves a field.** The script's model was resumed on its new layout, and on its old one. Up to the end of the first block's load, both make the same calls on the same checkpoint. Promise 3 wants the neighbour's cell in the first, and the exact saved halo in the second. Only later calls part them, and by then a field's memory is the program's again. Protected regions could be filled a second time after the verdict. That needs another round among the ranks, and was not built.

**Outcome.** The promise's wording was at fault. Such a block gets exactly the bytes that it held, which is what the brief asks, and what an unbroken run would have had. Promise 3 now says so. The script demanded one cell of each halo, and now demands every cell of every block: the saved bytes in the one that stayed, and the neighbours' cells in those that moved. The product did not change, so this form of the script was never seen to fail.
