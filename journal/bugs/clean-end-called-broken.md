# A job that had finished was called broken

**Found by** a model that tested the limits that the manual admitted.

**How it showed.** The leader's node, which had no ranks, died just as the job closed. Status said for good that the run had
broken off.

**Cause.** A new leader found the ranks gone and a node down. It could not know whether that node had had ranks, and assumed so.

**Fix.** The log now says which nodes were idle when the run was whole, and their deaths do not break it. If the leader had ranks,
and died between their closing and the log entry for that, the run still counts as broken, since no living node knows better.

**Tests.** The script.

**Cost.** None.
