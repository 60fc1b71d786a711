# A replaced run could roll the job back

**Found by** a model that tested the connectors.

**How it showed.** A launch that a newer one had replaced called `SCR_Current`. That rolled the job back, and the old launch went
on as the current run.

**Cause.** The agent sent the operator's commands on a rank's behalf, and they did not say which run had asked.

**Fix.** The agent sends one rollback, which names the run and pins what it leaves. The leader refuses a run that has ended, and
waits until it has judged one that is new to it. The separate pins and the unpin are gone, and with them the states in between.

**Tests.** `TestAReplacedRunCannotRollBack`, and the script.

**Cost.** None.
