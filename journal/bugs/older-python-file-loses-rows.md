# A Python file that was older than its output was never flushed

Script: `test/e2e/python/older-python-file-loses-rows.sh`. A model found it, as a tester.

**How it showed.** A model made its own text file on descriptor 1, and after its load led that descriptor to an output. After one kill, every saved row was missing, with status 0. Release 0.6.0 was right.

**Cause.** Older files were searched for only at the load, and only if an output was open then. The descriptor was not refused either, since `sys.stdout` has it too.

**Fix.** The one search comes as soon as the job has an output. The script failed before that.

**Cost.** Every Python job with an output now pays for that search, once and outside any save. It took about 1 s for 15 million objects [when it was in a save](python-output-pause.md).
