# A read-only set's directory stopped every relaunch

Script: `read-only-set-stops-relaunch`. A model that tested the clients found it. Rank 3: one crash, and the job cannot resume until the user runs `chmod`. Nothing is lost. 0.3.0 does the same.

**How it showed.** An ordinary user's program makes each finished `restart.{step}` directory read-only. After a crash, each launch failed with `rename restart.3 kedge-aside-.../restart.3: permission denied`, and the job gave up with 70.

**Promise.** "Before each launch it puts the chosen set back, and moves newer and partial sets to `kedge-aside-TIME`". `files-restore-read-only-directory` was the same fault in `kedge files`.

**Cause.** `watcher.move` (watched/putback.go) renames the directory to another parent, which needs write permission on the directory itself. Root does not see it.

**Fix.** If the rename is denied, the directory and its parent get their owner's write permission for a second try, and then their modes back. A rename that worked before is as it was.

**Test.** The script, with steps and with slots. It fails without the fix.

**Cost.** None. A file that has to be put back into a read-only directory that is still there is not covered.
