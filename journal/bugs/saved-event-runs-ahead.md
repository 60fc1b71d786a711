# The event log and `kedge drain` called a checkpoint saved too soon

A model found it in the code, as it gathered every announcement of a save into one function. That function needed five cases, and two were weaker than the rest.

**How it showed.** With the store log held up, a job's first save, or a pin, is withheld from its ranks and from `kedge list`, since a later epoch might not know of it. Yet `kedge events` showed "saved", the totals and metrics counted it, and `kedge drain` without `--wait` answered with it.

**Cause.** The event was logged when the checkpoint reached its stage, and a command's answer asked only whether the checkpoint existed.

**Fix.** `Witness.Reportable` has one rule for all. An event waits in a queue until it has that leave, and so does an answer. A new leader takes over the saves that still wait. The event keeps the time that the save itself took, or one outage would triple into every later deadline.

**Test.** `TestNobodyHearsOfASaveBeforeItsRanks`, whose four cases failed before.

**Cost.** `kedge drain` waits for the store log in those two cases. An event that a new leader takes over has no time.
