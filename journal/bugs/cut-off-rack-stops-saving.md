# Nothing was saved while the other rack took no copies

Script: `test/bugs/core/cut-off-rack-stops-saving.sh`. A model that tested the leader and the nodes saw it by reading, and the script repeats it.

**How it showed.** With racks of three nodes and one, the lone node answered the leader, but its port for copies was cut off. Every call was skipped at its deadline, and the healthy nodes got the blame.

**Cause.** The store stood in for the second domain only if that was gone or full.

**Fix.** It also does if most of a call's bundles have stood still for half of `--attempt-deadline` with no second domain, and the store is well. If only a few have, their own nodes are blamed as before, so that spares replace them.

**Test.** The script.

**Cost.** While the fault lasts, each save takes half of the deadline and a drain.
