# leftover-escapes-sweep

Script: `test/privileged/launch/leftover-escapes-sweep.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A model under `env -i timeout 1h` outlives its script, and writes beside the next launch. Status 0, with a row twice.

**Cause,** by the finder's reading. internal/launch/process/job.go:165: leftovers are found by group and by a variable.

**Fix.** None has been tried yet, and the script is expected to fail.
