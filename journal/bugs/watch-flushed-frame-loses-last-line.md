# A flushed frame lost its last line

Script: `test/privileged/watch/watch-flushed-frame-loses-last-line.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With `--output-flushed` and an XYZ mark `*\nstep {step}`, the restore cuts the last atom of an earlier frame. Status 0. By the code, a last row with no newline goes too.

**Cause,** by the finder's reading. With no later record, the cut leaves out what "may yet become a record" (watched/cuts.go:92).

**Fix.** Lines that could begin a record count as saved if the output is no newer than the set, since the program flushes before each set. If it is newer, the set waits, and the next one settles it. Cutting at the restore would not help, since the text is as ambiguous then.
