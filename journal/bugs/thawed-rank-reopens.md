# A thawed rank that opens its output by name appended to it

Script: `thawed-rank-reopens.sh`. A model that reviewed the launcher's fixes found it.

**How it showed.** A program opened its protected output anew for each step. Its node froze, a spare took over, and the node thawed. The old rank appended one step before it
was ended, and the job finished with status 0 and that step twice.

**Cause.** [A renewed output](thawed-rank-appends.md) is out of the reach of old descriptors, but has the old name. A rank of a killed srun can do the same until Slurm has ended it.

**Fix.** A rank with outputs runs on [a lease](../fence.md) that the kernel enforces, and the next launch waits it out before it touches a file.

**Tests.** The script, and the three in `test/bindings/fence_test.go`. The script used to demand that the old rank wrote, which a right fix prevents. With a second reader's consent, it now also accepts a rank that is seen held, and it still fails without the fix.

**Cost.** A relaunch after a lost node takes 5 s more if the job has outputs. A rank is held while its outputs' file system has not answered for 5 s. The design note has the rest.
