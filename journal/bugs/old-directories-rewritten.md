# Sets that were written again in old directories went unheard

Script: old-directories-rewritten. A model that checked the fixes to watched sets found it.

**How it showed.** A second phase counted from 1 again, and wrote into the first phase's directories. The job exited with 0 without its last set.

**Cause.** A set's directory is not followed once the set is past.

**Fix.** When the program has exited with 0, the watchers look at up to 16 files of each past set. One that is newer than the last set, and is a part
of the saved sets, ends the job with 70, unless [it may only have been packed anew](old-sets-repacked.md).

**Test.** The script.

**Cost.** One more listing at the end. Until then the second phase runs unprotected, and a crash goes back to the first phase's last set.

**Open again.** The script used to run the job a second time after a status of 70, which hid that the first run still fails. It now asks for 0 at once, and is expected to fail.

That expected failure has since been closed, and the script passes.
