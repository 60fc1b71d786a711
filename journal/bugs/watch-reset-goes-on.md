# watch-reset-goes-on

Script: `test/privileged/watch/watch-reset-goes-on.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After `kedge reset`, the job goes on from a torn set that Kedge had never saved, and ends with 0 and a wrong result. One line of the log names the set.

**Cause,** by the finder's reading. internal/launch/watched/start.go:43: the highest set is input, whoever wrote it.

**Fix.** None has been tried yet, and the script is expected to fail.
