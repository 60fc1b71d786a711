# A leader that was elected in the idle half kept the lease

Script: `test/privileged/copies/half-keeps-lease-after-election.sh`. [An earlier fix](half-keeps-the-lease.md) had left it, and a model showed it on the real programs.

**How it showed.** Four nodes were cut into two pairs. The job and the leader were on one, and two voters on the other. Nothing had been saved after 60 s.

**Cause.** A leader gave way only if it had itself seen the ranks on nodes that it no longer heard.

**Fix.** At exactly half, it also gives way if it found a run in the catalog, and no node has reported any part of that. The whole script then took 14 s. The next epoch finds no such run, so two idle halves do not take turns.

**Cost.** If that run had ended, the other half starts one needless epoch.
