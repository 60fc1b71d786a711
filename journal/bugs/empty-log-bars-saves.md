# An empty log barred every save

Script: `test/e2e/watch/empty-log-bars-saves.sh`. A model found it in 0.7.0, on the real programs, after an ordinary fault.

**How it showed.** A launch crashed before its new log was flushed. That file never got a record, so no set was saved, and each run ended with 70.

**Cause.** A restore did not move an empty file, and a file with no record was never a finished one of its series.

**Fix.** A restore moves aside an empty output that did not exist at the set. A file of a series that has no record, and that the launch has not touched, counts as finished.

**Cost.** An empty file that the user makes under an output's name, after a stop or a failure, is moved aside too.
