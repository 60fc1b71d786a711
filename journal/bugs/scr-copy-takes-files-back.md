# A copied SCR job moved the first job's files

- **Found by** a model that tested the second round of fixes to SCR and VeloC.
- **How it showed.** SCR_CACHE_BYPASS=1, ../restart routed. The copy moved first/restart/two.* (their only copy) to first/.kedge-kept/TIME, which users are told they may delete, and then failed to restart. With 0.3.0 the copy restarted and moved nothing.
- **Cause.** client/scr/place.c: dataset_stage_from_aside and dataset_finish_placing do not call may_write.
- **Fix.** Both ask `may_write` on all ranks before they move anything, so the copy is refused and told the way on.
- **Test.** `scr-copy-takes-files-back.sh`, which failed before the fix.
- **Cost.** Such a copy cannot restart while the first job's directory has its name.
