# A rehearsal resumed on the old number of ranks

Script: `test/privileged/rehearse/rehearse-ignores-resume-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `--resume-ranks 4` on a script that has `mpirun -n 2` resumes on 2, and says EXACT for a model that is wrong on 4.

**Cause.** rehearse/take.go:243. Nothing checks the later checkpoints' ranks.

**Fix.** It gives 22 unless the resumed run saved on the number that was asked for. A watched job's checkpoints do not show its number of ranks, so that case remains a lead.

**Test.** The script, which failed before the fix.

**Cost.** None.
