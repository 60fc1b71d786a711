# A rehearsal took away a result that the job needed at its end

Scripts: `test/e2e/rehearse/rehearse-withholds-by-chance.sh` and `rehearse-passes-half-a-kept-set.sh`. A model found it, as a tester. It came with [the fix for half a set](rehearse-passes-half-a-set.md).

**How it showed.** A right watched job writes a mean with each set's label, and joins all of them at its end. The verdict was `BAD RESTART`.

**Cause.** The first resume did without every unwatched file that bears the set's label.

**Fix.** If that resume goes wrong, but writes later sets and none is found to differ, it is tried again with the files that the unbroken run has left.

**Other designs.** Never to withhold such files is simpler, but passes a model that keeps all of its half-watched sets. The second script guards against that. To give them back at the next set is a race with a job that ends there.

**Test.** The first script failed before the fix.

**Cost.** One more run for such a job. An unwatched file that the job never deletes, and that changes no later set, now counts as a result.
