# restore-steps-mix

Script: `libraries/restore-steps-mix`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 2 (the newest checkpoint's nodes come back late).
- Promise: B12, P3a, C9 ("Picks the checkpoint that the whole run will restore").
- For users: a program that restores in two steps gets two different checkpoints if late nodes join in between, and the mixture is saved.
- How it showed: step 100 durable, step 200 saved on two nodes that are down. The first restore gave the mesh file of step 100. The nodes were started, and the second restore gave the field of step 200. Both returned OK, and the next checkpoint was saved. The two-step restore is what kedge.h and kedge_saved_size's own message advise. By reading, VeloC programs with two names meet it too, as each name, and each carry in veloc/saved.c:fetch_others, is a restore of its own.
- Cause: each round chooses afresh (internal/control/coordinator/restore.go:119), and a checkpoint is passed over only when the run saves. The library starts its list of unfilled regions again for the new ID (client/c/restore.c:107), and has no such list for files.
- Fix: once a run has restored a checkpoint and saved nothing since, choose that one again while it is whole. If it is not, answer KEDGE_ELOST once before taking another.
