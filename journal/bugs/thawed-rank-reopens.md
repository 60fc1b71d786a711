# A thawed rank that opens its output by name still appends to it

Script: `test/bugs/review/thawed-rank-reopens.sh`. A model that reviewed the launcher's fixes found it. It is open.

**How it showed.** A program opened its protected output anew for each step. Its node froze, a spare took over, and the node thawed. The old rank appended one step before it
was ended, and the job finished with status 0 and that step twice.

**Cause.** [A renewed output](thawed-rank-appends.md) is out of the reach of old descriptors, but has the old name. A rank of a killed srun can do the same until Slurm has ended it.

**Why it is not fixed.** No fix was built. The rank opens and writes with no call to Kedge, and runs at the same moment as anything on its node that could end it. The new
launch cannot tell the stray bytes from its own program's. Another name for the file would break the program, so only the file system or the scheduler can shut the node out.
