# A rewritten table with a clock in its rows gets its header again

Script: `test/e2e/outputs/timed-table-repeats-header.sh`, which is open. A model wrote it for what [an earlier fix](read-table-repeats-header.md) has left.

**Cause.** Kedge finds the header by comparing two launches of the same steps. Rows with a clock differ between any two.

**Why it is open.** To refuse whenever the earlier launch lacks the header would stop a right model whose frames all begin alike, and whose first checkpoint call came before its first frame in that launch, or which gives its title a date. It would also miss every model that copies its header with its rows. That was not built.
