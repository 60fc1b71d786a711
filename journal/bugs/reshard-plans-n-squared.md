# A restore from rows to columns took 2 GB

Script: `test/privileged/stalls/reshard-plans-n-squared.sh`. A model saw it by reading, and another showed it on the real programs.

**How it showed.** A square of 3,000 cells a side was saved as rows and resumed as columns. With 35 MiB a node, an agent took 1,930 MiB, where promise 7 allows 392.

**Cause.** [A plan is bounded](reshard-tiles-memory.md) by its number of blocks. Here each of them meets every saved one.

**Fix.** A plan counts what it keeps, and gives up beyond 96 MiB. The node then plans half as many blocks at a time. Filling a cell twice does no harm. The peak was then 185 MiB.

**Cost.** Up to 14 plans are begun in vain, and each smaller plan reads its sources again. The whole script took 9 s, where the restore alone had taken 11 s, in one run of each on a loaded machine. One block that meets millions of saved ones is still planned at once.
