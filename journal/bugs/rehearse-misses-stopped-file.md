# rehearse-misses-stopped-file

Script: `test/privileged/rehearse/rehearse-misses-stopped-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--checkpoints`, EXACT for a history that stops growing one record after the resume.

**Cause,** by the finder's reading. compare.go:167: a prefix counts as equal in stopped runs.

**Fix.** None has been tried yet, and the script is expected to fail.
