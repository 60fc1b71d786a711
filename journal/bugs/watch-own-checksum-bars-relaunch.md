# A new watched job that reads its own first set is ended with 70 after one crash

Scripts: `test/privileged/watch/watch-own-checksum-bars-relaunch.sh`, and `test/privileged/watch/watch-read-back-bars-relaunch.sh`, in which another model found the same.

A model found it. The class is PROMISE, and the trigger is an ordinary fault. Release 0.5.0 did not have it; c9dc5fe8 brought it.

Kedge promises that a crashed job is relaunched and goes on.

A job with no input writes its sets by the clock, so the labels differ between launches, and takes a checksum of each. It dies before its first checkpoint. The relaunch runs until its first save, and is then ended with "an earlier launch read the set 100". The message does name `--start-from none`. With the time of day as the label, every relaunch has other labels.

`catchUp` in internal/launch/watched/overlaps.go takes any process's read of a new set for the reading of an input, even though the launch wrote that set. `checkRemade` in start.go then refuses.

**Fix.** From outside, a script that copies its input in and reads it is the same as a model that takes a checksum. But the model does so in every launch. So a launch that has read its own first set too is not refused. A script that both [brings its input](watch-input-during-launch.md) once and takes checksums is then missed, as in 0.5.0. A look at the first set from outside the job, on its node, still counts as a read.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). Kedge no longer guesses from reads, and takes nothing back from `kedge-aside-*`.
