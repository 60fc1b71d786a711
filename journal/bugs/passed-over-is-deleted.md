# passed-over-is-deleted

Script: `core/passed-over-is-deleted`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 2 (two nodes are away for a while).
- Promise: S1 ("`kedge rollback` can still take it while it is kept"), P8a, P11 ("missing is not destroyed").
- For users: when a restore passes over a checkpoint whose nodes are briefly away, Kedge destroys it at the next save, so the rollback that the manual offers never works, though it is still listed as kept and every disk has come back.
- How it showed: `--keep 5`. Two holders of step 20 restart; the job resumes from 10 and saves 11; they return. `kedge list` shows step 20 as kept "until the job has gone on", but lost, with all 4 bundles gone, also the 3 that never left. `kedge rollback` says to bring back its nodes and run `kedge verify`, which cannot help. If the nodes return just before that save, the rollback works.
- Cause: internal/control/coordinator/save.go:54-58 (`announceSave`) marks every passed-over, unpinned checkpoint that is not whole at that instant as Lost. catalog/retain.go:97 (`wanted`) then takes it off the nodes, so all copies and records are dropped. A rollback's save runs the same loop, so (by reading) a rollback while two nodes restart cannot be undone either (O4).
- Fix: do not call `lose` there. Keep the copies for as long as retention keeps the checkpoint, and give them up earlier only when a call is skipped for room.
