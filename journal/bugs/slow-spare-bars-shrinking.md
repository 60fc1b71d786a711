# A slow spare keeps a job on a crashing node

Script: `test/e2e/blame/slow-spare-bars-shrinking.sh`. A model found it.

**How it shows.** With `--sizes`, a slow node is evicted and becomes the only spare. A node that then crashes is called evicted, but keeps its ranks for 30 launches, and the job ends with 70.

**Cause.** The choice of a size counts the slow spare, the choice of nodes will not use it, and each crash of an evicted node is forgiven.

**Fix.** [One function](../the-next-launch.md) chooses the nodes and the size. A crashing node gives its slot to the slow spare, since a slow job is better than none. `TestASlowSpareTakesThePlaceOfANodeThatCrashes` shows it too. The job then runs at the slow node's pace until a better spare is up.
