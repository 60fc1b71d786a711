# After a reset and an import have both failed, the job resumes from the import, and not from its durable work

Script: `test/privileged/copies/failed-reset-lets-import-replace.sh`.

A model found it. The class is WRONG, and the trigger is unusual: the store log is read-only, and a script goes on to `kedge import` after `kedge reset` has timed out.
Kedge promises that a reset which has timed out takes effect as a whole or not at all, and that saved work is pushed out only with `--force` or `KEDGE_REPLACE` (promise 12).
The import is accepted with no `--force`, and never returns. In the next allocation the reset has not happened, since the pin and step 9000 are listed. Yet the job resumes from the import's step 1, which nobody was told is saved.
The cause is that a run begins as the job's first on the strength of a reset that the log lacks (`Continues` in internal/control/catalog/runs.go), and its record goes to the keepers (`ShouldKeep` in internal/control/coordinator/witness/records.go). Only the announcement waits for `JobStored`. The next epoch adopts the record as the old job's newest.

**Fix.** No node gets a new record until the store log has the reset.
