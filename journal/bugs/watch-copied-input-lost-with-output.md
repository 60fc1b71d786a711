# A job with an output started cold after its copied input was moved aside

Script: `test/privileged/watch/watch-copied-input-lost-with-output.sh`. A model wrote it for what [an earlier fix](watch-checksum-hides-lost-input.md) had left.

**How it showed.** A script copied the set 100 in, once, and the model crashed. The next launch began at step 0, and the job ended with 0 and a wrong result.

**Cause.** `checkRemade` passed any launch whose labels were lower than the set that had been read, since it might yet make that set again.

**Fix.** A launch that made the set itself has made the lower ones too. So the store's record now says whether the set was its launch's lowest. If it was, and is whole, a launch that begins with another label and does not read its own sets is refused before it saves. One with a higher label already was.

**Test.** The script, which failed before the fix.

**Cost.** A job with an output whose first label varies, and which reads each set only much later, is refused if it crashes before its first save. `--start-from none` goes on.

**Elsewhere.** [A model that also reads its own sets](watch-checksum-and-output-hide-lost-input.md) is still missed.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md), and Kedge no longer guesses from reads. The script now checks that the job is refused without the flag, and that a rehearsal exposes a false one.
