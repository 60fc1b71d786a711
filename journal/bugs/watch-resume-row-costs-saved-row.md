# A row that a model logs as it resumes makes Kedge cut a saved row from the output

Script: `test/privileged/watch/watch-resume-row-costs-saved-row.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: one crash of a model with `{time}` labels that logs its starting state, or a note, when it resumes.

**Promise:** P14d and P15a: a restore cuts an output before its first later record, and leaves exactly the checkpoint's rows.

**How it shows:** The model resumes from the time 15, and logs "15 resumed". Kedge ends that healthy launch, counts a failure, and in the next restore also cuts the saved row "15 flux". The model never writes that again. The status is 0, and the row is only in a cut file. Each resume costs a row in this way.

**Cause:** `trials.repeated` (watched/spares.go) no longer compares the two records. Any record with the set's time after the mark is taken for a repeat of the one before the mark.

**Regression:** Yes, from 7fdde9d8, the fix of watch-rounded-record-differs. Release 0.5.0 keeps every row.

**Fix.** A saved record is again cut only if the new one has the same bytes.

**Test.** The script, which failed before the fix.

**Cost.** [One with other bytes](watch-rounded-record-differs.md) comes twice.

**Since then,** no bytes are compared, and the script gives [`--output-again keep`](../watched-outputs-by-rule.md#a-repeated-time).
