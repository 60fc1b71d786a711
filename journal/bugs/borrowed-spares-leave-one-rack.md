# A member borrows spares without regard to racks, and ends up in one

Script: `test/privileged/ensemble/borrowed-spares-leave-one-rack.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is unusual: two nodes of one rack die during an outage of the shared file system.

**Promise:** A member's nodes are spread over domains, and it goes on with a spare during an outage (ensemble.md).

**How it shows:** A member on a1, a2, b1 and b2 loses b1 and then b2. It borrows a3 and a4, though b3 to b5 are free. In a longer run, the restore after the second loss came only when the outage ended, a minute later. The member then stayed in one domain, where saved means only the store's copy.

**Cause:** `Follower.Spares` (ensemble/loan.go) ranks one node in advance, with no `Unfit`, and lists the rest in the hosts' order. `claimOrBorrow` takes the first of that list.

**Regression:** Yes, in part, from 0a17729a. Release 0.5.0 waited for the outage to end, but then picked by rack, as the control does.

**Fix.** The member keeps a copy of the log's state, and picks from it by the function that a claim uses. A borrowed spare that never joined counts as a loss of its rack, so a dead rack's spares are tried last, and not one by one for 30 s each.

**Cost.** The state is copied at each look ahead. Nothing else chooses nodes for a member.
