# A rack that lost packets stopped the job, and a node that kept hanging kept getting the lead

Scripts: `lossy-rack-replaced-one-by-one` and `lossy-leader-stays`. A model that tested release 0.4.0 under grey failures found both, and `lead-goes-to-flapping-node`.

**How it showed.** With a rack of 32 at 33% loss, there were 44 relaunches and 2 saves in 381 s, and 40 replacements came from that rack. A leader in such a rack
stayed until Raft deposed it. A node that hung for 4 s in every 10 was replaced, had no ranks, and so was handed the lead 7 times in 7 hangs.

**Cause.** A node was up or down, and nothing remembered more. The launcher shunned one late node at a time, and preferred a spare from the dead node's own rack.

**Fix.** [One record of health](../sick-racks.md), by which spares, partners, voters and the lead all go.

**Tests.** The scripts, `TestANodeThatComesAndGoesIsNotGivenTheLead`, the `grey` scenarios of the fault suite, and `TestPromisesHoldBesideASickRack`.
The scripts lose a tenth of the packets, at which no session ends by chance, so only a verdict can pass them and they need no time limit.
