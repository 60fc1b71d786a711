# On a store that syncs no names, a power cut undid a confirmed pin

Script: `test/e2e/store/unsynced-pin-confirmed.sh`.

**Found by** a model, from a lead.

**How it showed.** The script deletes the log's youngest files, as a power cut on BeeGFS would. Retention then deleted the pinned checkpoint. BeeGFS itself was not at hand.

**Cause.** Only drains waited for their names to last. The manual told users to repeat recent commands.

**Fix.** A pin, unpin, rollback, reset or `kedge keep` waits that time before it succeeds, and then looks at the log again. The command waits, and not the leader, so the job is not held up.

**Test.** The script, which failed before the fix.

**Cost.** 35 s for each such command on BeeGFS, on top of its `--timeout`. A call with `KEDGE_PIN` does not wait. Its record has the pin, so only the word of a pin that was never saved can be lost.
