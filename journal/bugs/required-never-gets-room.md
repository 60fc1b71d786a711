# Copies in doubt filled the nodes, and nothing freed them

**Found by** a model that tested the core under load and faults (`required-never-gets-room` and
`diskless-restore-no-room`).

**How it showed.** After a restart with one node missing, a job that passes `KEDGE_REQUIRED` never saved again, and a diskless job
could not even restore.

**Cause.** While a node was absent, a new leader kept every copy until a call was skipped for want of room. A required call waits
for room, and a restore fails, so neither opened that way out.

**Fix.** Copies that the leader can account for, such as those of a checkpoint that it has collected itself, go at once. A
required call that stands still beside a full disk is a shortage, and so is a restore that fails for room. See [the
design](../silence-and-room.md).

**Tests.** `TestRoomIsMadeForARequiredCallThatWaitsForIt`, and both scripts. With packed copies, `diskless-restore-no-room` needed a smaller `--memory`.
It still fails, in all four launches, if `NoteFailedRestore` does nothing.

**Cost.** None beyond those of the design.
