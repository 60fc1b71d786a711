# A firewall for datagrams hid a lossy rack

Script: `test/privileged/stalls/blocked-udp-hides-loss.sh`. A model saw it by reading, and another showed it on the real programs.

**How it showed.** Of 17 nodes in racks of 3, 5, 4 and 5, the first rack lost a third of its packets. The loss was never found. Four checkpoints were saved in 55 s, and the rack was then replaced for holding them up. At a real interval, that takes several checkpoints.

A first try did not show it. In a cluster's first minute, the connections that tell a cut from a frozen process are still frequent, and their failures passed for loss.

**Cause.** [Soundings](../sick-racks.md) are datagrams.

**Fix.** On a path where none has ever come, a node makes three TCP handshakes on each beat. A beat has a loss if one was answered, and another was lost or sent again. The peer's kernel answers, so a frozen or starved process still shows no loss.

**Other ways.** A warning would leave the job as slow. A lasting connection's retransmissions need a peer that reads, or else its full window looks like loss.

**Cost.** Behind such a firewall, each agent accepts about twelve connections on each beat. That was not measured. By calculation, a loss of 5% shows in only a quarter of the beats, which is too few for a verdict, and one of 10% in nearly half. A firewall that is raised under running agents is not covered.
