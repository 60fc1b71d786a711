# After a rollback, deleted checkpoints came back as lost

Script: `test/privileged/store/rollback-revives-deleted-as-lost.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A node is down while retention deletes its checkpoints, the operator rolls back, and the node returns in a new epoch. The deleted checkpoints are listed as lost, and `kedge verify` exits with 7, though all that is kept is whole.

**Cause,** by the finder's reading. `Relic` leaves out whatever is passed over (internal/control/catalog/checkpoints.go:204), and a rollback's gap covers the IDs that were deleted before it.

**Fix.** `Relic` no longer leaves out what is passed over, but only what is foreign.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** A relic that is whole is still listed.
