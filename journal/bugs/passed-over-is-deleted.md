# A checkpoint was destroyed as it was passed over

**Found by** a model that tested the core under load and faults.

**How it showed.** Two holders of the newest checkpoint restarted, and the job went on from the one before. When they were back,
the checkpoint was still listed as kept, but every copy was gone.

**Cause.** The first save marked as lost whatever it passed over that was not whole at that instant, and retention drops the
copies of what is lost.

**Fix.** That marking is gone. The copies stay for as long as retention keeps the checkpoint, unless the job [needs their
room](../silence-and-room.md).

**Tests.** The script.

**Cost.** The nodes hold part of one more checkpoint until the job has gone on.
