# A built-in check passed a set that lacked a file

Script: `test/privileged/watch/watch-check-misses-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With `--check netcdf`, three tiles of four become the newest durable checkpoint, and no launch resumes. With no check, the set is refused.

**Cause,** by the finder's reading. internal/launch/watched/whole.go:139: the check replaces the count of files too.

**Fix.** A job with a check and no checkpoint now compares a set's files with those of the fullest set before it, as a job with no check does.
