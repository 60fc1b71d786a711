# A diskless node with more than its share skips calls

**How it showed.** A model that tested diskless nodes as a user gave each 2.65 times the largest state, which compressed to about half over the whole job. Two such jobs skipped every call during a slow drain, with no note in their status.

| Job | Calls skipped, of 12 | A restore, which takes under 1 s with room |
|---|---|---|
| Two nodes of 512 MiB in one rack, and three of 341 in the other | 9 | 18 s |
| Two nodes of 512 MiB, with 50 and 8 random bits in each 64 | 10 | 26 s |

**Cause.** The leader judged each node as if it took as much as it sent, and compressed as the whole job did. So it believed that every call was saved, and did not give up the drain's copy for a restore.

**Fix.** It also goes by the packed bytes that each node held of the newest checkpoint at its commit. That needs no state, and a new leader finds the same. It can only turn "every call" into "between drains":
a job that saves through the store has no partners to measure, and would have changed back at each call. The script is `test/privileged/diskless/uneven-load-is-told.sh`.

**The skips.** In the first job, the drain's one copy fits on a small node. So an owner whose peak would pass that of an even job hands its drain, with that copy, to its partner, if that lowers the higher of their peaks.
The choice follows from the commit record alone. One by the room that nodes report would differ between leaders, and two drops could cross. The script is `test/privileged/diskless/uneven-load-skips.sh`.

In the second job no choice helps, and the manual says so. The first needs the memory that a small node's ranks leave unused, since a node keeps the room to restore any copy that it holds.
With each agent held to 2.65 states, the partner that took the drain skipped instead, which the status says. The record has only raw sizes, so a state that packs badly is not handed over.
