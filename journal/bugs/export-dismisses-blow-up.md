# An export ended the warning of a blow-up

Script: `export-dismisses-blow-up.sh`. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** The last clean checkpoint was exported before it was durable. `kedge status` then said OK, while the job went on with NaNs. `kedge pin` did the same.
The export also advised an unpin, which would have given up a pin that it had not set.

**Cause.** An export pins what it waits for, and a pin wrote the note anew, without the blow-up that it was for.

**Fix.** A pin keeps the blow-up, so only an unpin or a rollback ends the warning, as the manual says. An export does not pin a checkpoint that is pinned.

**Test.** The script, and `TestTheLastCheckpointBeforeABlowUpIsPinned`.

**Cost.** To end a false warning and keep its checkpoint, unpin it and pin it again while it is still kept, or export it first.
