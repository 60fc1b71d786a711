# A million regions take an agent past its memory bound

Script: `million-regions-memory`. It **is open**. It is what the fix for [agent-memory-regions](agent-memory-regions.md) had left, and a model that fixed the agent wrote the script.

**How it shows.** With 32 ranks of 65,536 arrays on each of two nodes, an agent peaked at 1,030 MiB, where promise 7 allows 552. With 16 ranks and a smaller cap it took 487 MiB, where 452 are allowed.

**Cause.** The lists of regions, the node's own and its partner's, lie on the heap with their names and descriptions, and the collector lets the heap grow to twice what is live. No cap counts them.

**No fix was built.** Smaller entries would only move the number at which the bound breaks. Counting the lists against `--memory` would hold the bound, but skip every checkpoint of jobs that work today.
A real fix leaves the lists in the bundles' files and in the ranks' tables, and has every reader of an index walk them there.
Sharing one list among a node's ranks might get the script to pass, since its ranks name their arrays alike. It would not hold the bound where they do not, so it was not built.
