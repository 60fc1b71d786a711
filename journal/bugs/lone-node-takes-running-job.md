# A leader that nobody could join kept the lease

Scripts: `lone-node-takes-running-job` and `lone-node-keeps-the-lease`, from a model that checked recorded histories, and
`spare-rack-cut-off`, from one that followed up other testers' leads.

**How it showed.** One node, or a rack of spares, was cut off from the rest but reached the store. It led an epoch and renewed the lease for as long
as the cut lasted. The healthy majority waited for it, and saved nothing.

**Cause.** A leader renewed whether or not it could serve, and nobody claims over a lease that moves.

**Fix.** A leader that hears under half of the nodes, and has no whole run, stops renewing after two lease times. It goes on looking whether it has been
replaced. Each claim in a row that came to nothing adds a lease time. See [the lease's rules](../who-keeps-the-lease.md).

**Tests.** `TestOnlyALeaderThatCanServeKeepsTheLease` in `internal/control/coordinator`, and the scripts.

**Cost.** The majority still loses about 10 s in a small cluster. Groups that are all under half take turns at claiming, ever more slowly, and those claims stay in the log.
