# rehearse-ignores-resume-ranks

Script: `test/privileged/rehearse/rehearse-ignores-resume-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** `--resume-ranks 4` on a script that has `mpirun -n 2` resumes on 2, and says EXACT for a model that is wrong on 4.

**Cause,** by the finder's reading. rehearse/take.go:243. Nothing checks the later checkpoints' ranks.

**Fix.** None has been tried yet, and the script is expected to fail.
