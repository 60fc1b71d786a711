# A rehearsal passed wrong results beside the working directory

Script: `test/privileged/rehearse/rehearse-misses-parent-files.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job writes wrong means into a new `../results`. The rehearsal allows that, compares none of them, and says EXACT.

**Cause.** rehearse/take.go:258 makes the whole rehearsal's directory writable, and :105 looks only at the working directory.

**Fix.** Anything that a run makes beside or above its directory is removed, and gives 22 unless `--ignore` names it. See [what a rehearsal tries](../what-a-rehearsal-tries.md).

**Test.** The script, which failed before the fix.

**Cost.** None.
