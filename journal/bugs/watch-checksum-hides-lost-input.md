# A model that reads its own sets still starts cold after its input was moved aside

Script: `test/privileged/watch/watch-checksum-hides-lost-input.sh`.

A model found it, on c0ce60d0. The class is WRONG, and the trigger is an ordinary fault. It is no regression: 0.5.0 fails too, and its manual says to bring input only between runs.

This is watch-input-during-launch with an `md5sum` of each new set. The job ends with 0, and its result is 1020, not 5020.

**Cause.** `checkRemade` let any launch pass that read its own first set. That was the price of mending watch-read-back-bars-relaunch.

**Fix.** Each launch makes and reads the same files as in [a sound job](watch-own-checksum-bars-relaunch.md), so the two cannot be told apart, and to refuse both stopped jobs that keep the contract. But one answer is right for both: start from the set that was read, if it is whole.

The relaunch still starts cold, since only its first whole set shows what a whole one is like. If it has not made the set that was read, that one is compared with it. Within [one `kedge run`](watch-halted-trial-becomes-input.md), with the same shape, and each file read after its last write, the launch is ended before it saves. The next takes the set back from `kedge-aside-*`, and judges it like any input (`watched/brought.go`). Its time tells it from a set of an earlier trial with that label.

| Another way | Why not |
|---|---|
| Leave the set in place at once | A model that dies between two files of a set could never start again, and a script's `ln -s` or `cp -r` would find its target there. |
| Tell the two by their labels' spacing, or by a listing before the read | Both are guesses. |
| Take the set back for a job with `--output` too | If the set is the job's own, the rows before it have been cut. To refuse it [stopped a sound job](watch-early-crash-with-buffered-log.md). |

**Elsewhere.** The old check passed any launch whose labels were lower than the lost input's, which is what most cold starts have. It also missed an input that is opened to read and write, as Fortran does. A set that comes with an old time now counts as read.

**Test.** The script, and `test/privileged/watch/watch-moved-in-input-lost.sh` for those two. Both failed before the fix.

**Cost.** Such a job has one more launch, and loses the work up to its first save.

**What remains.** An input that a script copies in once, against the manual, is still missed if no read of it is heard, or if the job cannot go back to it and the cold launch has lower labels or reads its own sets. A sound job looks just the same.

A cold launch with lower labels [is now refused](watch-copied-input-lost-with-output.md). The rest is [an open bug of its own](watch-checksum-and-output-hide-lost-input.md).

**Since then,** a job must [declare its start](../declaring-a-watched-start.md), and Kedge no longer guesses from reads. The script now checks that the job is refused without the flag, and that a rehearsal exposes a false one.
