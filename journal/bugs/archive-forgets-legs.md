# An archive forgot the finished legs

Script: `test/e2e/export/archive-forgets-legs.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** On a store that was made again from an archive, Kedge refused the right leg, and advised a `--first-leg` with which the wrong one ran.

**Cause.** The records of the legs were not copied.

**Fix.** Every run copies those that the archive lacks, and the archive's gaps say which count. A first idea let a branch inherit them outright, but its own leg 1 would then have run nothing if the spin-up was leg 1 too. So a copied record says where it was made, and a store in another place may count anew from `--first-leg`: see `test/e2e/workflow/branch-counts-legs-anew.sh`. Where no leg is known, the advice names the step that the store is at.

**Cost.** Each run reads one small file for each leg.
