# A firewall between one rack and two others nearly stopped the saves

Script: `test/privileged/stalls/rack-walled-from-its-partners.sh`. A model found it, and another traced it.

**How it showed.** A rack's connections with two of the three other racks were dropped, and its datagrams were not. Fewer than 20 calls were saved in 115 s, in place of three a second.

**Cause.** A node has three partners, in two domains. They were planned anew only for a cut that the soundings show. In racks of 1, 9, 3 and 6 it showed only at times:
the plan differs between runs, and the saves go on if every walled node happens to have a partner in the fourth rack.

**Fix.** Once a node's copies have stood still for 5 s, it gets a fourth partner, in the leader's domain. Its session shows that it can reach that domain, whichever others are walled off.
That partner is only the last hedge, so after a stall with another cause it is seldom used. To make it the first would send many racks' copies to one.

**Test.** The script failed in three runs of three before the fix. The saves now stop once, for about 9 s.
It also passed once with resets in place of the drops, and once with walls between all three working racks.

**Cost.** The node tries its usual partners again each minute, which held up the saves by 1.5 s. A new leader must see the stall again.
