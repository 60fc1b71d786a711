# fall-back-skips-whole

Script: `tools/fall-back-skips-whole`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: R4, S13.
- For users: when the newest durable checkpoint is lost, `kedge run --fall-back` jumps over the next one, which is whole and was never tried; with the default rule of 2 it does not fall back at all.
- How it showed: steps 100, 200, 300, with a rotten file in 300 and new nodes. The log says "failed ... without getting past step 200; going back to ... step 100". With `KEEP=2` it gives up, with step 200 whole in the store.
- Cause: internal/launch/failure.go `fallBack` takes `newest(s.status)`, which leaves out lost checkpoints (checkpoints.go:14), for the one that the job failed on, and wants an earlier step. No restore could choose that one, since it is below the floor.
- Fix: take for "the one that failed" the newest that is not passed over, lost or not, unless the run really restored an older one.
