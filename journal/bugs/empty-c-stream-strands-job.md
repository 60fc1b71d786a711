# A month into a job, a new C stream is refused as a C++ one, and the job gives up

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A C++ model wrote its monthly outputs with `fprintf`. The call that followed the opening of the second month was refused, and so was each relaunch.

**Cause.** An unused C stream was trusted only after a restore.

**Fix.** [Evidence from an earlier output](relaunch-accepts-refused-ofstream.md) now counts for one that is named later.

**Test.** `test/privileged/outputs/empty-c-stream-strands-job.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** The mark carries that through a restore.

**Since 0.6.0.** [The search for the owner has gone](../no-search-for-buffers.md). The model is refused before any save, and is told the call to add. The script then adds it, and asks for the same rows as before.
