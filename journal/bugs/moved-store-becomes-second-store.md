# A store that was moved during a write was made again at its old path

Script: `moved-store-becomes-second-store.sh`. A model that tested the core under faults found it. 0.3.0 has the same code, but the script cannot be set up there.

**How it showed.** In 11 of about 700 renames of the store under a busy job, the agents made its directory again. If the write was a log entry, they went on in that new directory,
and called checkpoints durable that the real store never got. That case showed only when strace widened the gap.

**Cause.** A write checked once that the store was there, and then made its file's directory with all its parents, up to ten times.

**Fix.** It opens the file first. Only if the directory is missing does it check the store again, and make that directory, but never the store's own. So a directory that the store has,
such as `log`, is never made in a bare mount point either. An unmount at just that moment can still leave a new checkpoint's directory there, which nothing takes for a store.

**Tests.** The script, and `TestAStoreThatMovesDuringAWriteIsNotMadeAgain`, which failed 5 of 5 runs before.

**Cost.** The first write into a new directory makes two more calls, and every other write one fewer.
