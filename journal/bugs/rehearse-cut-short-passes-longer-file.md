# A rehearsal that is cut short passes a file with repeated rows

Script: `test/e2e/rehearse/rehearse-cut-short-passes-longer-file.sh`. A model found it, as a tester.

**How it shows.** A watched model appends to a named result with no `--output`. After a resume the file has its rows twice. With `--checkpoints 2` the verdict is `EXACT`, and without it `BAD RESTART`. 0.7.0 has the bug too.

**Cause.** Runs that were stopped are compared only as far as both files go.

**Fix.** A file is finished if neither run changed it after the last checkpoint that both have, each by its own clock. Such a file must have one length. If the resumed run's surplus repeats earlier bytes, the verdict is `BAD RESTART`. Any other surplus, or a lack, gives 22, since a buffer may be the cause. The verdict names each output that was compared only in part.

Two rules had been weighed before. One asked only that the unbroken run had finished the file, but the resumed run may have got further. The other gave 20 for any other length, which a buffer could cause. It was thought that a fix must know of the file's close. It need not: a job that appends is right only if its rows are on disk by each checkpoint.

**Test.** The script, and four cases of `TestExactNeedsEachFact`. The script failed before the fix.

**Cost.** With `--checkpoints`, a job gets 22 if it writes a whole file anew as it resumes, and then keeps all later rows in a buffer until it is stopped.
