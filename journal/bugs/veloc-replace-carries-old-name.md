# A VeloC run that started afresh carried the old experiment's names

Script: `test/privileged/veloc/veloc-replace-carries-old-name.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault. Kedge promises that a restore never mixes versions.

A trial saves "ocean" and "ice" at step 10. The real experiment starts afresh with `KEDGE_REPLACE`, as Kedge's refusal advises, and dies between its first two calls. The next run is offered version 10 of both names. It gets the new ocean and the trial's ice, with no word. For a name that is written less often, the window lasts until its first call.

The cause is that `saved_carry_others` (client/veloc/saved.c) carries the newest checkpoint's other names even for a run that replaces that checkpoint, and has restarted from nothing.

**Fix.** A run that has not restarted carries nothing from the checkpoint that `KEDGE_REPLACE` gives up.
