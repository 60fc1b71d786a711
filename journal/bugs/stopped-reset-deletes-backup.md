# A backup was deleted after a reset that had been cut short

Script: `review/stopped-reset-deletes-backup`. A model that tested the second round of fixes to the store found it. **The loss is fixed, and the script is still open.**

**How it showed.** The agents were ended while a mistaken reset was deleting. The operator copied a backup over the store and ran `kedge recover`, which listed nothing. The next agents deleted the files again.

**Cause.** Every directory still had its tombstone, so `recover` [could not tell](recover-undoes-reset.md) files that were put back from files that had yet to go. It then left them out, since the log named no job for them to belong to.

**Fix.** `recover` lists them as pinned and passed over. Nothing is deleted, and `kedge rollback` goes on from any of them.

**What remains.** The script also wants the job to resume from them unasked. That is the guess that made a new campaign restore an old one's checkpoint, so it was not made. The finder's own proposal was to list them, so the script may ask too much; that has not been confirmed.

**Test.** The script shows the listing, but asserts only the resume.

**Cost.** A `recover` during a reset's deletion pins what is left.
