# A submitted job emptied its submitter's output

Script: `test/privileged/access/submitted-job-takes-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job's script submits another job, which has its own store and no `--output`. That job inherits the first's `--output`. It leaves the finished job's output empty, and gives up with 70. With a relative `--output` it only gives up.

**Cause,** by the finder's reading. internal/launch/outputs/outputs.go:68 does not clear inherited `KEDGE_OUTPUT_N`; nor does start.go:169. `KEDGE_SOCKET` and `KEDGE_STORE` are inherited too.

**Fix.** A launch lists the hashes of the `KEDGE_` variables that it has set, with their values, in `KEDGE_GIVEN`. `kedge run` unsets those before it reads its settings. A list of names was not enough: `KEDGE_STORE` and `KEDGE_SOCKET` may be the user's own, and the next new variable would have been forgotten.

**Cost.** An inner `kedge run` no longer gets the store that the outer one was given by `--store`, and says that it has none.

**Elsewhere.** A submitted job that calls the library with no `kedge run` of its own still inherits the variables.
