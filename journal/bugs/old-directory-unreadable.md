# One old pin's directory that cannot be listed keeps every allocation from starting

Script: `test/privileged/store/old-directory-unreadable.sh`.



A model found it, on the real programs. The class is HANG. The trigger is unusual: listing one old checkpoint's directory gives an error other than "missing". 0.5.0 had it too. c3b9313b fixed it for the two manifests (both-manifests-unreadable), and not for their directory.



The promise is that a restore takes the newest whole checkpoint in reach.



Step 30 is whole, but no cluster forms. `kedge unpin` of the old pin and `kedge recover` fail with the same error, so no command gets past it.



The cause is the new `matchRollbacks` in internal/format/ledger/match.go. It lists the directory of every kept checkpoint, and any error fails `Match`, before `FindListed` can excuse one below the floor. `survey` in internal/control/epoch/salvage.go does the same.

**Fix.** `ledger.ManifestsBeside` passes over a directory below the floor that alone cannot be listed, as `FindListed` does a manifest.

**Test.** The script, which failed before the fix.

**Cost.** If the log is out of date as well, a later rollback in that directory is not seen.

**Elsewhere.** `Match`, `Unlisted` and `kedge recover` use it. The sweep already goes on past such a directory.
