# `kedge recover` leaves a NaN pin releasable, so the user's pin on it is deleted

Script: `test/privileged/store/recover-skips-nan-pin.sh`.



A model found it, on the real programs. The class is LOSS. The trigger is unusual: the user pins one of Kedge's NaN pins, an earlier backup is put back, and more NaNs come. 0.5.0 had it too. It is the fault that ba1479d7 fixed for `--pin-newer` (pin-newer-skips-nan-pin), in the new code of c3b9313b.



The promise is that recover pins whatever might have been pinned, until the operator unpins it.



The command says "all is pinned now". The next NaN releases step 60, and it is deleted, though nobody unpinned it.



The cause is that `pin` in internal/control/epoch/doubt.go returns at once for an ID that is in `Pins`, and so leaves its releasable note as it is.

**Fix.** `kedge recover` makes every pin one that only a user can release.

**Test.** The script, which failed before the fix.

**Cost.** The operator unpins such a pin.

**Elsewhere.** No other pin is ever released by Kedge.
