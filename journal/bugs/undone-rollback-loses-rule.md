# Undoing a rollback lost checkpoints that the rule names

**Found by** a model that tested the operator's tools (`undone-rollback-loses-rule-under-run`), and by one that tested the core under
load and faults (`undone-rollback-loses-rule`).

**How it showed.** The operator went back by mistake, and then forward again. Checkpoints between the two, from which the job now
descended, were deleted though the rule's terms named them.

**Cause.** A gap was for ever, and retention treated everything in one as abandoned work.

**Fix.** Retention works out the job's line from the gaps, newest first: a gap is void if the checkpoint that made it lies in a
later one that stands. The terms count what only void gaps cover. Nothing new is stored, and such checkpoints still are no
candidates for a restore.

**Tests.** Both scripts. The naive model of retention now has the same notion, and its job branches as a real one does.

**Cost.** None.
