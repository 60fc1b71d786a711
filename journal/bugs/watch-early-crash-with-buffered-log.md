# One early crash ends a watched job that takes checksums and buffers its log

Script: `test/privileged/watch/watch-early-crash-with-buffered-log.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is ordinary: a crash before the first save, in a model that writes its sets by the clock and reads them back.

**Promise:** R4: crashes are relaunched.

**How it shows:** The model crashes after its first set, and its log's rows die in their buffer. The relaunch starts from nothing, and writes sets at other steps. Kedge saves none, and gives up with 70, since "an earlier launch read the set 10". The same command fails again. The message advises `--start-from none`.

**Cause:** `checkRemade` (watched/brought.go) accepts a habit of reading only if `!isWhole || in.Logged`. `Logged` is false whenever no record had left the buffer, or the first record is later than the first set.

**Regression:** Yes, from 64311486. Release 0.5.0 finishes.

**Fix.** The records no longer count. A job with `--output` goes on if it reads its own sets, as before, unless the lost set came with an old time.

**Test.** The script, which failed before the fix.

**Cost.** Such a job is again not told of [an input that its script copied in once](watch-checksum-hides-lost-input.md).

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). Kedge no longer guesses from reads, and takes nothing back from `kedge-aside-*`.
