# A thawed rank appended to the running job's output

Script: `thawed-rank-appends.sh`. A model that followed up the other testers' leads found it.

**How it showed.** A node froze, and a spare took over. When the node thawed, its rank wrote one more step to a protected output before it
was ended. Later checkpoints counted that step in, and the job ended with status 0.

**Cause.** A replaced run can commit nothing, but nothing fenced a file that it had open.

**Fix.** `kedge run` sets `KEDGE_RENEW_OUTPUTS` for a launch that follows a lost node or a launch that it had to kill, and keeps it set
until a launch has made progress. It also sets it at the start if the store's notice shows that the last `kedge run` never got to its end, or ran out of nodes. The
restore then puts a copy in each output's place, so an old descriptor leads to a file with no name. Copying at every restore would need no
knowledge, but would cost every allocation a copy of all its outputs.

**Tests.** The script, which races, and `TestOutputsAreRenewedUntilALaunchAfterALostNodeHasSaved`.

**Cost.** Such a restore copies each output once, and needs the room.

**Not covered.** A thawed rank that [opens the output again by its name](thawed-rank-reopens.md) reaches the new file. [A lease](../fence.md) now holds such a rank.
