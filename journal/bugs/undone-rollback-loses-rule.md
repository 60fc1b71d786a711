# undone-rollback-loses-rule

Script: `tools/undone-rollback-loses-rule`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (plain use).
- Promise: P8a, O3, B18.
- For users: after a rollback is undone by rolling forward again, checkpoints that the rule names stay "passed over" and are deleted early.
- How it showed: rule `2,100steps:3`, job at step 250; `rollback --step 100`, `rollback --step 250`; the job goes on to 420. The store has 250, 300, 400; without the rollbacks it has 200, 300, 400. Step 200 is an ancestor of the running job. This is not rollback-twice: not counting `Run == 0` records would keep 260 in its place.
- Cause: a gap is never taken back. internal/control/catalog/commands.go:121-137 (`rollback`) adds a gap after the source, and leaves the source's ancestors inside the earlier gap. retain.go `alive` and `firsts` then treat them as abandoned work. `--fall-back` (launch/checkpoints.go:14) cannot reach them either.
- Fix: when a rollback's source is passed over, count it and its ancestors for retention again (for example, log the revived range with the rollback). They need not become candidates for a restore.
