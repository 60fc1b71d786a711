# scr-rejected-offered-again

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** Rank 0 wrote a header, and nothing was shared. The program rejected step2 and then restarted from step2; with 0.3.0 from step1. The journal lists this as a cost, but the manual still says that rejecting rolls back.
- **Cause.** client/scr/restart.c, restart_complete: `may_share ||`, which holds for any uneven checkpoint.
- **Fix.** None yet.
- **Test.** `test/bugs/review/scr-rejected-offered-again.sh`.
