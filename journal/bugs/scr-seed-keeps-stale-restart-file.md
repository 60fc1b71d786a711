# An SCR restart reads files of an earlier step, which the routed directory has inherited

Script: `test/privileged/scr/scr-seed-keeps-stale-restart-file.sh`.

**Found by** a model, as a tester.

**Class:** WRONG. The trigger is plain use, with no fault. It follows from a change that the changelog announces, and the real library would do the same with its bypass on.

**Promise:** Promise 3 says that a restore never mixes versions. The manual of 0.5.0 said, as this one still does, that a routed directory is replaced as a whole.

**How it shows:** A dataset is both a checkpoint and an output, and routes `restart/`. The model writes a file for each iceberg, three at step 1 and one at step 2. At a restart it reads all that it finds. It gets the file of step 2 and two of step 1, with no message.

**Cause:** `seed` in client/scr/seed.c begins the directory as a copy of the last one, and files that were only seeded count as part of the new checkpoint.

**Release 0.5.0:** It gives only the file of step 2.

**Why no rule serves all.** A model that writes again only the tiles that have changed, or its mesh only if that is missing, makes the same calls and leaves the same directory. It needs the untouched files, and the real library gives them to it. These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Leave untouched files out of the checkpoint, or hide them at a restart | That model would lose part of its state. |
| Do so only beside a rewritten file with a like name | That is a guess, and wrong for the tiles. |
| Begin the directory empty, as 0.5.0 did | That [destroys a history](scr-history-in-directory-lost.md). |
| Refuse a dataset that rewrites one file and leaves another | The real library allows it. |

A second model looked again. SCR's own manual says that each dataset must be self-contained, which would allow a restart to hide the untouched files. But the model that writes its mesh only if that is missing works in 0.5.0 too, where the directory began empty. Its `stat` cannot be heard, so a copy that serves a history also keeps it from writing the mesh. No rule that goes by the calls serves all three programs.

**Fix.** The programs differ only if a restart reads an untouched file. So a checkpoint records which those are, and each node watches them during the restart. If one is read, or cannot be watched, `SCR_Complete_restart` fails and names `SCR_KEDGE_INHERIT`. With 1 the files may be read. With 0 they are set aside, and directories begin empty, as in 0.5.0. A program with no restart calls [gets only the message and a pin](scr-viewed-plot-stops-checkpoints.md).

To refuse every checkpoint with such files would have been earlier and simpler, but stops the common model that puts a new plot beside its state at each step.

**Tests.** The script, which now accepts the refusal, and then requires the right files with the setting. `scr-restart-needs-inherited-file.sh` has the mesh and the plots. Both failed before the fix.

**Cost.** The model with the mesh now stops at its first restart, until the user gives the setting. The record has a line for each untouched file, and with no setting each node looks them all up at a restart. A program that only counts the files, and opens none, is not noticed.
