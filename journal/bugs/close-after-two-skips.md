# kedge_close waited for the sync of a skipped checkpoint, once a later one was skipped too

Scripts: close-after-two-skips, which a model that tested the second round of fixes found, and close-after-unawaited-skips, which its fixer added. No release had it.

**How it showed.** An output's sync hung, and two checkpoints were skipped. `kedge_close` then waited ten minutes for the first one's sync.

**Cause.** The fix of close-after-withdrawn-output.md asked whether that call was the latest to be skipped, which stops being true at the next skip.

**Fix.** The agent publishes how far the leader has settled the run's calls, which it does in order, and the wait ends when that reaches the call.
A later skip would not do, since a rank or an agent may skip a call while an earlier one can still be saved. Nor would remembering the skip in the rank, which never sees it if the later one comes first.

**Tests.** The scripts. **Cost.** The status page gains a word at its end. An older library ignores it, and with an older agent it reads as 0.
