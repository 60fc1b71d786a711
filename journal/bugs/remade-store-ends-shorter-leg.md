# In a store made from an archive, a shorter leg finished past its end

Script: `test/e2e/workflow/remade-store-ends-shorter-leg.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0.

**How it showed.** The leg 2..5 was archived at step 35, and the store was made again. The leg 2..3 then did nothing, and finished there.

**Cause.** An archive got only the records of finished legs, so the new store passed for one of release 0.7.0, whose work is credited to the next leg.

**Fix.** An archive also gets the records of the legs that were launched, but not the word that a model has ended, since it may hold only the middle of that leg. `archive-knows-whose-work.sh` tries that, and the work of a run with no `--leg`.

**Cost.** Each `kedge archive` reads two more small files for each leg, and each leg writes one more as it finishes.
