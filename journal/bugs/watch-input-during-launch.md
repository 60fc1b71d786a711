# Input that a script brings is moved aside after a crash

Script: `test/privileged/watch/watch-input-during-launch.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A script moves its input in, and the model crashes once. The input is moved aside, and the job ends with 0 and a cold start's result.

**Cause,** by the finder's reading. internal/launch/watched/first.go:89, `takeBack`.

**Still open.** The script's copy is a new, closed file with a label, just like a model's first set, which `early-stop-refused` and `torn-first-set` need to be moved aside with no question. So stopping to ask was turned down. Kedge keeps the file, and says where. `--start-from` refuses a job whose input is not there before the launch.
