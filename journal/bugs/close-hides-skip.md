# kedge_close hid a skipped last checkpoint

Script: close-hides-skip. A model that tested the client libraries found it.

**How it showed.** The agent died, or a staged file changed, after a call that had succeeded. `kedge_close` gave `KEDGE_OK`, and `kedge_status` counted no skip.

**Cause.** Close knew only of snapshots that the rank itself had voided. An agent's death also looked like its ordinary hang-up.

**Fix.** The status page gains the numbers of the latest saved and skipped calls, after its old fields, so older libraries still read it. The agent replies to a goodbye.
A link that ends without that reply counts the last call as skipped, unless it is known to be saved. `kedge_wait` still asks the next agent, and takes the count back if it was saved after all.
Close reports any skip of the last call that neither that call nor a wait has returned.

**Test.** `TestCloseReportsASkipThatNoOtherCallHas`, and the script.

**Cost.** Close may report a skip for a checkpoint that was saved just as its agent died. It still does not wait for a save, or for a frozen agent.
