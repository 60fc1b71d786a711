# Nothing was saved while the other rack took no copies

Script: `cut-off-rack-stops-saving.sh`. A model that tested the leader and the nodes saw it by reading, and the script repeats it.

**How it showed.** With racks of three nodes and one, the lone node answered the leader, but its port for copies was cut off. Every call was skipped at its deadline, and the healthy nodes got the blame.

**Cause.** The store stood in for the second domain only if that was gone or full.

**Fix.** It also does if most of a call's bundles have stood still for half of `--attempt-deadline` with no second domain, and the store is well. If only a few have, their own nodes are blamed as before, so that spares replace them.

A model that tested this fix found two faults in it:

- `walled-in-waits-ever-longer`: the wait was half of a deadline that grows with the time of a save, so it grew without bound. It is now half of the flag's value.
- `equal-rack-cut-off-stops-saving`: with two equal racks, only half of the bundles were short, and nothing was ever saved. The store now also stands in once the short bundles' nodes have been blamed three times in a row, by when a launcher with enough spares has replaced them.
  Turning to the store at once would keep a node in the job that can reach neither a partner nor the store.

**Tests.** The scripts.

**Cost.** While the fault lasts, each save takes half of the deadline and a drain. If no more than half of the bundles are short, three calls are skipped first.
