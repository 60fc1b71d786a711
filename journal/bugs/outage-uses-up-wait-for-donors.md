# An outage used up the wait for donors

Seed 1706 of `TestHandOversLoseNothing` showed it. A model traced it. It was not shown on the real programs.

**How it showed.** The store went down 0.05 s after the new allocation had claimed its epoch. When it came back 14 s later, the job at once resumed from an older checkpoint, though all holders of the newest were well.

**Cause.** A donor learns of the new epoch only from the store. The leader's `--restore-wait` ran on while no donor could have come.

**Fix.** While the lease cannot be renewed, a donor that has not been heard is neither passed over nor given up. Afterwards it gets as long as the outage lasted, up to `--restore-wait`. A whole wait after each failure would never end on a store that fails now and then. A full store does not count, since it can be read, and all of this ends after 20 times `--restore-wait`.

**Test.** `TestAnOutageDoesNotUseUpTheWaitForDonors`.

**Cost.** If such a donor is really dead, the restore comes up to one `--restore-wait` later. During the outage it costs nothing, since an epoch with donors answers no restore without the store.

**Elsewhere.** Without donors, restores go on during an outage, so a longer wait there would cost the job time. Promise 4 covers that case.
