# VELOC_Finalize(1) did not wait for a restored checkpoint

Script: `veloc-finalize-not-durable.sh`. A model that tested the connectors found it.

**How it showed.** A relaunch restarted from a version that was still draining, and finalized at once. Losing the nodes then lost
that version.

**Cause.** The wait covered only checkpoints that this run had taken.

**Fix.** If the run took none, it waits until the list of kept checkpoints shows the restored one as durable. `SCR_Finalize` does
the same.

**Tests.** The script.

**Cost.** Each rank asks the leader, since MPI may have ended. Rank R starts R milliseconds late to spread the requests.
