# GROMACS started over, and pushed out its campaign with no pin

Script: `test/privileged/watch/watch-gromacs-starts-over-unpinned.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a forgotten `-cpi`).

**How it showed.** Real GROMACS that starts over pushes out all of the campaign's durable checkpoints, with no pin and no word, and overwrites its state.cpt too.

**Cause,** by the finder's reading. GROMACS copies state.cpt to state_prev.cpt before each rename. Any read up to the first save counts as the restart's (watched/resumed.go:29, 58). So the guard can never fire for the recipe's own program.

**Fix.** Kedge reads the step inside GROMACS's checkpoint, and pins the checkpoint before whenever that falls. For other formats [a read no longer counts as proof](../reads-prove-nothing.md). SCR had [the same mistake](scr-checksum-counts-as-restart.md). The first version read the step after it had begun to watch for readers, and so took its own read for the program's. `rehearse-dated-set` caught that.
