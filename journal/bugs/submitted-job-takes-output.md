# submitted-job-takes-output

Script: `test/privileged/access/submitted-job-takes-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job's script submits another job, which has its own store and no `--output`. That job inherits the first's `--output`. It leaves the finished job's output empty, and gives up with 70. With a relative `--output` it only gives up.

**Cause,** by the finder's reading. internal/launch/outputs/outputs.go:68 does not clear inherited `KEDGE_OUTPUT_N`; nor does start.go:169. `KEDGE_SOCKET` and `KEDGE_STORE` are inherited too.

**Fix.** None has been tried yet, and the script is expected to fail.
