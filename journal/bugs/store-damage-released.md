# The nodes' good copies were deleted while the store's was known to be bad

**Found by** a model that tested the limits that the manual admitted (`store-damage-released` and
`store-damage-forgotten`).

**How it showed.** `kedge verify` found a bad chunk in a pin, and the rewrite began. The job saved on, or the leader changed, and
the nodes dropped the only good copies.

**Cause.** Retention released the nodes' copies of anything durable. The damage was known only to a map in the leader's memory,
which retention never read.

**Fix.** Damage in the store is an entry of the catalog and of the store log, and the nodes keep a checkpoint until it is secure.
See [the design](../durable-now.md).

**Tests.** `TestTheNodesKeepTheirCopiesUntilTheStoresDamageIsMended`, with a new leader and a new epoch, and both scripts.

**Cost.** A damaged checkpoint takes room on the nodes until it is mended.

`kedge verify` on the store alone had the same gap: it printed the damage, and the next agents knew nothing of it. It now logs what it finds,
which `TestDamageThatIsFoundWithNoAgentsIsLogged` checks.

Both scripts are now the coordinator's stories of the same names. Each fails with its half of the bug planted again.
