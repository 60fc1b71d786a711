# The word to begin a gone rank's output anew was used up

Script: `test/e2e/outputs/anew-of-gone-rank-bars-restore.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** A rank came back, and its output had been archived with `NAME.kedge-anew`. After one crash the relaunch asked for that file again, and the job gave up.

**Cause.** The mark of a finished output was ignored while its file was missing, so the word was deleted and never noted.

**Fix.** The mark is always taken. A missing file thus comes back from its spare, or needs the word, as any output does.

**Cost.** None.
