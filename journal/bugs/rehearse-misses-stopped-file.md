# A rehearsal passed a history that stopped growing

Script: `test/privileged/rehearse/rehearse-misses-stopped-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `--checkpoints`, EXACT for a history that stops growing one record after the resume.

**Cause.** compare.go:167: a prefix counts as equal in stopped runs.

**Fix.** Both runs stop at the same call and flush, and files of other lengths then give 22. See [what a rehearsal tries](../what-a-rehearsal-tries.md).

**Test.** The script, which failed before the fix.

**Cost.** A Python job with a buffered file that is not an output may have to be rehearsed to its end.
