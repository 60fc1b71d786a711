# A slow spare keeps a job on a crashing node

Script: `test/e2e/blame/slow-spare-bars-shrinking.sh`, which is expected to fail. A model found it.

**How it shows.** With `--sizes`, a slow node is evicted and becomes the only spare. A node that then crashes is called evicted, but keeps its ranks for 30 launches, and the job ends with 70.

**Cause.** The choice of a size counts the slow spare, the choice of nodes will not use it, and each crash of an evicted node is forgiven.

**Fix.** None has been tried yet. This one is proposed. Let one function choose the nodes and the size, and forgive a crash only if the next launch is without that node.
