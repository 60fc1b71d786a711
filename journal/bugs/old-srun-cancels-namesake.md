# old-srun-cancels-namesake

Script: `test/privileged/launch/old-srun-cancels-namesake.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (a frozen first node returns).

**How it showed.** The old `kedge run` wakes and withdraws, and the new allocation's agents' step is cancelled. The diskless job goes from the saved step 3 back to 1.

**Cause,** by the finder's reading. internal/launch/replaced.go:56 and leftovers.End kill one process after the other. The cancel comes at that moment, and a pause of 50 ms after each kill makes it certain. So it is probably srun's own child, which cancels the step of that number when its parent dies first.

**Fix.** None has been tried yet, and the script is expected to fail.
