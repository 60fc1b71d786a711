# Blocks with new names were taken for new masks

Script: nan-renamed-blocks. A model that tested the client libraries found it.

**How it showed.** A job named each block after its cells, resumed on three ranks in place of two, and blew up at once. Nothing was pinned.

**Cause.** NaNs were counted by the region's name, and what a new name starts with is its mask.

**Fix.** A block is counted under the name of its array. Older records have the blocks' names, so at the upgrade only names with an unchanged number of values are compared one by one.
The rest are compared in total, where every value that was not counted before may be a mask. Comparing by name would raise a false alarm where one block has the array's name.

**Tests.** `TestBlocksAreCountedUnderTheirArray`, `TestTheRecordsOfEarlierReleasesRaiseOnlyTrueAlarms`, and the script, which fails on 0.3.0.

**Cost.** A mask that moves in one block can now hide a small gain in another block of its array, as it always could for blocks with one name.
