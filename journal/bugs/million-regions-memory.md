# A million regions take an agent past its memory bound

Script: `million-regions-memory`. It is what the fix for [agent-memory-regions](agent-memory-regions.md) had left, and a model that fixed the agent wrote the script.

**How it shows.** With 32 ranks of 65,536 arrays on each of two nodes, an agent peaked at 1,030 MiB, where promise 7 allows 552. With 16 ranks and a smaller cap it took 487 MiB, where 452 are allowed.

**Cause.** The lists of regions, the node's own and its partner's, lie on the heap with their names and descriptions, and the collector lets the heap grow to twice what is live. No cap counts them.

**0.4.0 had no fix.** Smaller entries would only move the number at which the bound breaks. Counting the lists against `--memory` would hold the bound, but skip every checkpoint of jobs that work today.
A real fix leaves the lists in the bundles' files and in the ranks' tables, and has every reader of an index walk them there.
Sharing one list among a node's ranks might get the script to pass, since its ranks name their arrays alike. It would not hold the bound where they do not, so it was not built.

**Fix.** The lists count against `--memory`, beyond the 128 MiB that the agent's working memory has for them. Without that allowance, every cap that just fits today would fail.
A list is counted from its table's header, before it is read: 32 tables that are parsed at once would by themselves pass the bound. The estimate is 56 bytes and the text for each region,
for each copy, and twice that for the collector. For this script that is about 940 MiB, where about 900 were measured. The default cap is the node's memory, so few jobs are refused.

**What is left.** A partner's lists are taken to be as long as the node's own. A spare, or the one partner of many nodes, holds lists that nothing counts.
A rank that already had a buffer hears of the first refusal as a skip, and gets the error from its next call.
