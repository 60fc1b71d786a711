# The idle half of a split cluster kept the lease

Script: `half-keeps-the-lease`. A model that tested the fixes to the store found it, from another's lead.

**How it showed.** Four nodes were cut into two pairs, and all still reached the store. The job lay whole on one pair and the leader on the other. Nothing was saved while the cut lasted.

**Cause.** A leader that heard half of the nodes went on renewing, although the other half was enough for an epoch too.

**Fix.** At exactly half, a leader lets the lease lapse if all of the run's ranks were on nodes that it no longer hears. Demanding over half would have let two idle halves fence each other for ever.

**Test.** The script.

**Cost.** None that is known. A leader that was elected after the cut does not know where the ranks were, and needed [a fix of its own](half-keeps-lease-after-election.md).
