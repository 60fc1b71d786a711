# A watched program that empties its output loses the saved lines before its first record

**Found by** a model that tested a fix.

**Class.** LOSS. The trigger is an ordinary crash before an output's first record, in a program that empties that file as it resumes.

**Promise.** Promise 14: a restore keeps all that it cuts or moves. watch.md: a program that empties an output is ended with status 70, and loses no row if it does so as it resumes.

**How it shows.** A model lists its stations in its output at a cold start, and writes rows after a spin-up. It resumes from a set before the first row, and empties the file. The job ends with 0. The list is in no output, cut or spare, and the log says nothing of it.

**Cause.** `judgeRestored` in internal/launch/watched/spares.go lets any output with no saved record be made again, even one that was made long before the set. `dropSpares` then deletes the only copy.

**It is a regression** from 84616700. Release 0.5.0 ends the job with 70, and keeps the lines.

**Fix.** The spare of an output that the program has made again is moved to `kedge-aside-*` at the launch's first save, and the log says so.

**Cost.** One small file stays for each such output and resume.

**Test.** `watch-emptied-preamble-is-lost.sh`, which failed before the fix.
