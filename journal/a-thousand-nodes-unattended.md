# 1,000 nodes with nobody watching

**The question, written before the run.** Do 1,000 nodes, with a few hundred MB each and a throttled store, get through a bad node, a lost row of racks and an end on keepers, exactly and with no person?
What are the pauses' p99, the time to saved, and each recovery? In [the earlier runs](a-thousand-coupled-nodes.md) a person relaunched the ranks, so `kedge run` has never had such a job.
One machine has neither the memory for the shards nor links that can be cut.

The run is judged by `kedge chaos check --skew 100ms --progress 3m`, with its other limits as they are.
