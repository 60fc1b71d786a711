# colleague-directory-stops-job

Script: `test/privileged/access/colleague-directory-stops-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** In such a store, a colleague's private directory `outputs-2027` keeps the job from launching. The status is 75, and the message says that the store "does not answer".

**Cause,** by the finder's reading. internal/launch/outputs/register.go:53.

**Fix.** None has been tried yet, and the script is expected to fail.
