# A saved checkpoint could not be exported after a rollback

Script: export-passed-over. A model that tested the operator's tools found it.

**How it showed.** `kedge export ID` said that the checkpoint was not found, though `kedge list` showed it as saved.

**Cause.** The filter that keeps passed-over checkpoints from being the newest was applied to one named by its ID too.

**Fix.** It applies only when no ID is given.

**Test.** The script.

**Cost.** None.
