# Asking for a name that began after the upgrade rolled the job back to 0.3.0's last checkpoint

Scripts: veloc-upgrade-later-names-roll-back, veloc-upgrade-later-names-apart and veloc-upgrade-pinned-round.
A model that tested [the search for 0.3.0's last round](veloc-upgrade-own-counter-last.md) found it. It came with that fix.

**How it showed.** 0.3.0's `ocean` 20 was pinned before the upgrade. The program gained `wave` and `swell` at 30, and went on to 50. A run asked for `wave` 30, which is not kept.
`VELOC_Restart_test` offered it, the job was rolled back to step 20 and forward again, the restart failed, and three more checkpoints stayed pinned.
A crash between the two rollbacks left the job at step 20.

**Cause.** `precedes_upgrade` took a name's first known version for the one at the upgrade. Two names that began later, in one round, passed for a round of 0.3.0.

**Fix.** The search takes 0.3.0's call of another version only if a second name still has the version that is asked for, as 0.3.0 wrote it. A marker without a token proves that.
A name that began later with that version shared it with the second, so the catalog keeps that checkpoint, and its label is found first.

| Rejected | Why |
|---|---|
| Take the call for any two names of which no label shows a later common version. | It mended the first script, but not the second, in which two later names never share a version. |

**Tests.** The first two scripts failed before. The third shows that a pinned round of 0.3.0 is still found when its last call has the version that is asked for.

**Cost.** A later name may have begun with the very version of 0.3.0's last call. Asking for that version once it is gone still goes to that checkpoint and back, but it is of the step that the program named.

**One case is open** again, as veloc-upgrade-moved-on-after-log. If 0.3.0's last call counts apart, and all names of its round have been written since, their markers and labels are those of the second script.
The version is then called not kept, as it was before that search. Nothing is deleted, and `kedge rollback` to that checkpoint lets the job go on.

**Closed.** [Records now list their versions](../veloc-versions.md), which for old ones are read from their markers, so veloc-upgrade-moved-on-after-log passes.
