# A VeloC job could not restart from its export

Script: `test/privileged/veloc/veloc-export-lacks-common-version.sh`.

A model found it. The class is PROMISE, and the trigger is an ordinary fault. Kedge promises to keep the last version that all of a VeloC job's names have, and that an import commits an export as a checkpoint to resume from. No sentence promises that an export has that version, so this breaks their purpose and not their letter.

A job saves "ocean" and "ice" at step 10, and stops after "ocean" of step 20. `kedge export` and `kedge import` into a new store both succeed with no warning. There the restart fails with "version 10 of ocean or an older one was asked for, but is not kept". If the export was the job's archive, and the old store is gone, no restart is left.

The cause is that `Export` (internal/ops/archive/export.go) writes one checkpoint, and knows nothing of the ends of rounds that retention, pins and drains keep beside it (internal/control/catalog/rounds.go).

**Fix.** The export has each kept end of a round as another export in `earlier-ID`, and an import commits those first. Such an export is that much larger. A note alone would not have saved the user who archives by script.
