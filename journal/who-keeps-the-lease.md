# Who keeps the lease

A claim is always safe, so the lease was treated as a hint, and nobody asked what a wrong hint costs. It costs the job its saves: a claim fences a
healthy cluster, and a lease that moves keeps a healthy cluster from forming. The rule is now that only a leader that can serve renews, and that
nobody claims over a lease that moves or a leader that answers.

| Question | Answer |
|---|---|
| Is another allocation's still lease over? | Only if no leader answers at its addresses. A full or stalled store stills a lease too. |
| Do refused connections prove that the voters are dead? | For the agent's own allocation, once the lease has also stood still for a heartbeat and a lag. For another, only if the claim was made on this kernel, in this network namespace. |
| Does a leader renew? | Not after two lease times without half of the nodes, unless it has a whole run or has gained a node meanwhile. It still publishes a change of voters. |
| Who takes over from a leader that cannot renew? | A voter that has just renewed the lease for it. In an outage none can, so the lead stays. |

## Turned down

- **Count an agent's fruitless claims, and back off.** With two equal halves behind a firewall that resets, each claim gathers half and looks
  fruitful, so the halves would fence each other for ever. A living leader renews twice a second while it misses a node, so a short look at the lease is evidence where the count is a guess.
- **Mark the lease as ended at an orderly exit,** to keep a new allocation quick. That needs a write at exit, and does nothing after a crash. The
  wait matters only on one machine, where the machine's own identity settles the question.
- **Stop renewing whenever under half are heard.** If the larger rack is really dead and the job runs on the smaller, one slow node would then
  start an epoch that can never gather half. So a leader with a whole run keeps the lease.
- **Hand over on any store error.** Leaders would rotate all through an outage. A voter that only reads the store is not enough either, since a
  full store can be read. The same proof is now asked of the idle node that takes the lead from a busy one, or the lead would go straight back to the node with no store.
