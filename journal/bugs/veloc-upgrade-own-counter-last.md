# An upgraded VeloC job could not find its last round in 0.3.0's last checkpoint

Scripts: veloc-upgrade-own-counter-last, veloc-upgrade-all-names-moved-on and veloc-upgrade-round-long-gone.
A model that tested [the catalog's fixes](veloc-upgrade-deletes-last-round.md) found the first. The second came from looking for the same mistake.

**How it showed.** Release 0.3.0 had saved `ocean` 20, `ice` 20 and then `log` 2. The upgraded job saved `ocean` 30 and crashed, and every restart was told that `ocean` 20 is not kept.

**Cause.** The checkpoint of `log` 2 was kept, and carries both versions. But [the library's search](veloc-upgrade-mid-round.md) took only a call of the same version, by a name that had not been written since.

**Fix.** Each marker already has its name's first known version, which for an upgraded job is the one in 0.3.0's last checkpoint.
If the other searches find nothing, and the program asks for that version, which a second name had too, the library takes the newest of 0.3.0's last calls.
It checks the entries before the program gets any data, as before, and takes no checkpoint that the job has left.

| Rejected | Why |
|---|---|
| Have the catalog search on, and keep `ice` 20. | It keeps more checkpoints for ever, and 0.3.0 has already deleted that one if two other calls followed it. |

**Tests.** The first two scripts failed before. The third shows the cost, and that the job stays at its step.

**Cost.** A program may ask for that version when 0.3.0's last checkpoint is gone and an earlier one is kept. The restart fails as before, but `VELOC_Restart_test` names the version, and two rollbacks leave pins.

**One case is open**, as veloc-upgrade-mid-round-after-log. If 0.3.0 itself wrote `ocean` 30, no marker has the version before. Nothing is deleted, and `kedge rollback` to `log` 2 lets the job go on.
It fails under 0.3.0 too. No fix was built, since the library could only guess.

**Closed.** [Records now list their versions](../veloc-versions.md), which for old ones are read from their markers, so veloc-upgrade-mid-round-after-log passes. veloc-upgrade-round-only-on-nodes covers a round that had not reached the store.
