# A month was archived twice if the next free number named a directory

Script: `test/e2e/watch/month-in-own-directory-twice.sh`. A model found it. 0.7.0 has it too.

**How it showed.** A model packed each month as `archive/N/hist.gz`. After one kill it had a month twice, with status 0.

**Cause.** [The check for such a month](month-archived-twice.md) ignored the numbers only in a file's own name.

**Fix.** It ignores them in the whole path.
