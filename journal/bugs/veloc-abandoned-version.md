# A restart took a version that the job had left and written anew

Script: veloc-abandoned-version. A model that tested the clients and connectors found it.

**How it showed.** A job went back from version 50 to 40 with a corrected setting, and ran to 90. Asked for the newest version up to 70, Kedge gave the first version 50, which was pinned.

**Cause.** A search by name took any kept checkpoint, so that a program could undo its going back.

**Fix.** One that was passed over is offered only until the job has come as far again. After that Kedge says that `kedge rollback` takes it. SCR's search by name shares the rule.

**Test.** The script, which failed before.

**Cost.** An SCR program can no longer name a checkpoint of an abandoned line that the job has overtaken, even if that name was never used again.
