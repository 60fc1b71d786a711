# A slow archive command undid a rollback

Script: `test/e2e/export/slow-archive-undoes-rollback.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** A command that was still copying took back the marks that a later one had set, so the archive resumed from abandoned work.

**Cause.** It read the source's log once, and wrote that view at every later claim.

**Fix.** Each claim reads the archive's newest entry first, and the source's log after it. Only one writer gets the next number, so the view that wins is never older than the one before it, and no number of the view has to be stored.

**Cost.** One more read of the source's log, and a listing of its checkpoints, for each checkpoint that is copied.
