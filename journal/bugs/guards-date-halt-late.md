# The guards dated a halt by their own verdict

Script: `test/privileged/slurm/guards-date-halt-late.sh`. A model found it.

**How it showed.** The first node of a chain died. The user halted the job and submitted the script again. Once Slurm had given the node up, the guards ended the chain, and the new job exited as it started.

**Cause.** They dated the end by their clock, which was later than the submission.

**Fix.** They date it by the halt, as the leader's status gives it.

**What is left.** If no leader answers them, they still use their clock.

**Cost.** None.
