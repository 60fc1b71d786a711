# A rollback left the rows of an output that only the abandoned work had open

Script: `test/privileged/outputs/rollback-leaves-later-output.sh`. A model saw it by reading, and another showed it on the real programs.

**How it showed.** A job went back from its third month to its first, and ended there with 0. The third month's file kept its row. After a crash it [becomes a cut](abandoned-output-keeps-rows.md).

**Cause.** `kedge run` compares the restored ID with the one after which the output began, and a rollback gives old data a new ID.

**Fix.** It goes by the ID under which the data was first saved. A rollback's checkpoint has its source as its parent, with the same step and time, so the leader's list shows that.

**Test.** The script, which also rolls forward again. Its first half failed before the fix.

**Cost** (reasoned). One pass over the list at each status.

**Elsewhere.** Later months that the abandoned work had finished are the user's, and stay until the job names them again. A rollback to a rollback whose own source has been deleted is followed only one step.
