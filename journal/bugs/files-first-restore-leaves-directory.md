# A first restore left a directory that had not existed

Script: `test/privileged/files/files-first-restore-leaves-directory.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The directory did not exist at first, and is left empty after a crash in round one. `cp -r input restart` then nests, and `[ -d restart ]` skips the copy. The model starts cold, with status 0.

**Cause,** by the finder's reading. The note leaves out the directory itself (internal/ops/archive/start.go:97).

**Fix.** The note says whether it existed, and the restore removes it once it has moved the job's files out.
