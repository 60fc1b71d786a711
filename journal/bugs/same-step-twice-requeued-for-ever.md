# A job that saved its restored step twice was requeued for ever

Script: `test/privileged/slurm/same-step-twice-requeued-for-ever.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** The model saved as it resumed, and again when advised to stop, at the same step.

**Cause.** Two new checkpoints counted as progress, for the sake of programs that give all of theirs one step.

**Fix.** It now takes three, by the leader's count of saves. Looking in the list for another step was tried first, and failed, since the last two checkpoints both had that step. A count across allocations would need no such number, and was not built.
