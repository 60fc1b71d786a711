# watch-gromacs-starts-over-unpinned

Script: `test/privileged/watch/watch-gromacs-starts-over-unpinned.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (a forgotten `-cpi`).

**How it showed.** Real GROMACS that starts over pushes out all of the campaign's durable checkpoints, with no pin and no word, and overwrites its state.cpt too.

**Cause,** by the finder's reading. GROMACS copies state.cpt to state_prev.cpt before each rename. Any read up to the first save counts as the restart's (watched/resumed.go:29, 58). So the guard can never fire for the recipe's own program.

**Fix.** None has been tried yet, and the script is expected to fail.
