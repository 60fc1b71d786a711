# After a reset, a job went on from a torn set

Script: `test/privileged/watch/watch-reset-goes-on.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After `kedge reset`, the job goes on from a torn set that Kedge had never saved, and ends with 0 and a wrong result. One line of the log names the set.

**Cause,** by the finder's reading. internal/launch/watched/start.go:43: the highest set is input, whoever wrote it.

**Fix.** The [record of the input](../the-input-in-the-store.md) outlasts a reset, so the job is refused until its own sets are gone or `--start-from` names one. A job that saved its first set under 0.5.0 has no record.
