# A short `--node-wait` ended a requeued job before its cluster could form

There is no script. `TestLossOfTheFirstNode` showed it once, on a busy machine.

**How it showed.** After the first node's death, the next allocation's agents took ten seconds to claim the store. `kedge run --node-wait 10s` stopped just as they had.

**Cause.** That is about as long as new agents wait out the lease of a cluster that died without a word, and the wait counted as one for a lost node.

**Fix.** Agents that `kedge run` has just started get at least 30 seconds to serve, as they already did to join. That alone left a gap: once the first of them served, the short wait
applied again, and was already over while the others joined. So it now begins only when the cluster serves.

**Tests.** `TestAShortNodeWaitLetsNewAgentsFormTheirCluster` and `TestTheWaitForNodesBeginsOnceTheirClusterServes`.

**Cost.** With a short `--node-wait`, a cluster that can never form is given up later.
