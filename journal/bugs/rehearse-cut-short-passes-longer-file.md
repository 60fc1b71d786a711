# A rehearsal that is cut short passes a file with repeated rows

Script: `test/e2e/rehearse/rehearse-cut-short-passes-longer-file.sh`. A model found it, as a tester.

**How it shows.** A watched model appends to a named result with no `--output`. After a resume the file has its rows twice. With `--checkpoints 2` the verdict is `EXACT`, and without it `BAD RESTART`. 0.7.0 has the bug too.

**Cause.** Runs that were stopped are compared only as far as both files go.

**Still open.** Two rules were weighed, and neither was built. One compares in full a file that the unbroken run last changed before the last common checkpoint. But the resumed run may have got further, and rightly added to it.
The other asks the same of both runs. But a buffered file is flushed at other lengths after a resume, so a right job could get `BAD RESTART`. A fix needs to know that the program has closed the file.
