# new-leader-drops-last-save

Script: `core/new-leader-drops-last-save`. A model that tested the core under load and faults found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: S2 ("The run waits for that save").
- For users: if the leader changes while a new run waits for the last run's final checkpoint to be saved, that checkpoint is thrown away, and the job silently resumes from the one before.
- How it showed: one rack and a slow store. The first run took step 20 and exited cleanly; the second waited for it. The leader, an idle spare, died while one node was paused for 0.9 s. The second run restored step 10. With the pause alone it restored step 20. On nine nodes it needs the pause, since they all reconnect before the new leader's first step; in a large cluster they would not.
- Cause: internal/control/coordinator/runs.go:75 begins a new run as soon as `finishing` (line 210) is false, and that is false until every holder has reconnected. Nothing waits for `gathered`. `endRun` (catalog/runs.go:81) then deletes the unsaved commit. By reading, open attempts in two domains go the same way.
- Fix: while the catalog has a running run, let no other begin until the leader has `gathered`, or `handedOver` says that the time is up.
