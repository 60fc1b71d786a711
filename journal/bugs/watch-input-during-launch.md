# watch-input-during-launch

Script: `test/privileged/watch/watch-input-during-launch.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A script moves its input in, and the model crashes once. The input is moved aside, and the job ends with 0 and a cold start's result.

**Cause,** by the finder's reading. internal/launch/watched/first.go:89, `takeBack`.

**Fix.** None has been tried yet, and the script is expected to fail.
