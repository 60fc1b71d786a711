# One view of a store

**The problem.** Each reader had its own idea of the store. `kedge.open(step=)` skipped the match of log and data, `kedge list` left out pins and a pending rollback, and "whole" meant
names for `kedge recover`, eight ends for the leader, and all ends for the sweep.

**What there is now.**

| Question | The one answer |
|---|---|
| Is this log the data's? | `ledger.Match` |
| What would the next agents make of it? | `ledger.ReadView`, which has the match and any pending rollback |
| Is this checkpoint whole? | `ledger.SpoiledBundles` |
| What would a restore take? | The leader's plan, after a restore's search and a look at the store |

Having the reader load a catalog, as agents do, was the first plan. The reader must not import the leader's packages, and would read every manifest to open one. So the view is in `ledger`.

**Two more things that `Match` sees.** It may refuse only what no crash of Kedge's own can leave, which the simulation checks.

- *The `job` mark beside a log with no save.* The mark used to be written before its entry, so a crash could leave just that. It now follows the entry, and only the newest entry, since a deposed leader may repeat
  an old one after a reset. A leader that is paused between that look and its write, across a reset, can still leave it. The agents then wait for `kedge recover`.
- *A rollback's manifest that the log never announced.* It lies in a directory that the log names, so only a listing of each shows it. One that was announced and taken back is told by `log_entry` in its record.
  Agents used to go on from such a log, and repaired one case of it (`passOverAbandoned`). They now wait, as for any other old log.

**Cost,** by reasoning. A match takes one more listing for each kept checkpoint. A look reads the end of every file, where [the patrol's design](patrol.md) had settled for eight. It counted 100 s for 2,048 files, one at a time.
At 64 at a time it is 1.6 s.
