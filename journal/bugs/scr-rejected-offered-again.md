# A rejected SCR checkpoint was offered again

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Rank 0 wrote a header, and nothing was shared. The program rejected step2 and then restarted from step2; with 0.3.0 from step1. The journal lists this as a cost, but the manual still says that rejecting rolls back.
- **Cause.** client/scr/restart.c, restart_complete: `may_share ||`, which holds for any uneven checkpoint.
- **Fix.** The second offer is made only if some rank routed a path during the failed restart. Comparing how many each routed was not
  built: ranks that stop at their first failure may have routed equally many, and the job would go back for nothing.
- **Test.** `scr-rejected-offered-again.sh`, which failed before the fix.
- **Cost.** None. A program with uneven ranks that rejects a checkpoint after routing its files is still offered it once more, since
  that looks just like a shared file out of reach. A second rejection goes back, and `SCR_CACHE_BYPASS=0` avoids the second offer.
