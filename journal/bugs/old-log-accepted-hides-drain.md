# Agents that accept an old log delete the newest durable checkpoint

Script: `old-log-accepted-hides-drain`. [The fix for `kedge recover`](old-log-hides-finished-drain.md) said that this might remain, and a model that tested it showed that.

**How it shows.** The store's log is replaced by one that was copied while step 20 drained, and no later drain has a manifest. New agents accept it, so nothing asks for `kedge recover`.
The nodes have newer saves, and the agents delete step 20, which the ranks had heard was durable. On other nodes, the job resumes from step 10. That breaks promises 4 and 11. Release 0.3.0 does the same.
The same follows if the log is replaced under running agents and `kedge recover` is run while their leader answers, since it then lists nothing.

**Cause.** `ledger.Match` sees no unknown directory, and `adoptFinished` takes step 20 in as only saved. Retention then collects it.

**Fix.** Retention keeps an earlier epoch's checkpoint that is whole in the store and newer than any durable one (`Catalog.Unlogged`). The leader writes its manifest again and logs it at once, beside the drain in hand.
From then on the rule decides, as for any durable checkpoint.

**Tests.** The script, and `TestAnEarlierEpochsWholeDrainBecomesDurableBehindNewerSaves`. Both failed before.

**Cost.** A drain that was cut short after its last bundle now becomes durable, though the nodes have newer saves. It then counts for the rule, and takes its room in the store.
