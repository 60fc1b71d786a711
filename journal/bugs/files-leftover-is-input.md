# Another job's state passed for input

Script: `test/privileged/files/files-leftover-is-input.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A job fails after its model rewrote the directory. The next job there, with another store, ends with 0 and the result 2002 in place of 2.

**Cause,** by the finder's reading. internal/ops/archive/start.go:80: only files as old as the last save count as the other job's.

**Fix.** If the directory's last job ran under `kedge run`, and its store does not say that it finished, any file but that job's own input is refused. Refusing all content would refuse a script that clears the directory and copies its input in, as `files-leftover-directory` does. For a job outside `kedge run`, only the files of its last save are known.
