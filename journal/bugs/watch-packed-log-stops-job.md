# A watched job whose script packs its last log is ended as one that emptied it

Script: `test/privileged/watch/watch-packed-log-stops-job.sh`.

A model found it. The class is PROMISE, and the trigger is plain use. Release 0.5.0 did not have it; a471578c brought it.

Kedge lets an output be moved away, and ends only a program that empties one (docs/reference/watch.md, and `judgeRestored` itself).

The script runs `mv log log-to-3; gzip log-to-3`, and the program begins a new log. The job ends with 70: "the program did not keep the saved rows of log". With `mv` alone it goes on.

`judgeRestored` in internal/launch/watched/spares.go tells a moved file from an emptied one by its inode's number, and ext4 gave that number to the very next new file. A birth time, or a descriptor that is held open, would tell them apart.

**Fix.** The watcher holds the output with `O_PATH` while it is on trial, so its number cannot be given out again. A birth time would not do, since NFSv3 has none. A deleted log's room comes back only at the next save.

**Since then,** the hold that the watcher has on every output does this, and also replaces the time of birth in [the check for later segments](watch-second-segment-empties-output.md).
