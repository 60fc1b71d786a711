# rehearse-misses-parent-files

Script: `test/privileged/rehearse/rehearse-misses-parent-files.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job writes wrong means into a new `../results`. The rehearsal allows that, compares none of them, and says EXACT.

**Cause,** by the finder's reading. rehearse/take.go:258 makes the whole rehearsal's directory writable, and :105 looks only at the working directory.

**Fix.** None has been tried yet, and the script is expected to fail.
