# A rehearsal ran `mpirun.sh` in the real directory

Script: `test/privileged/rehearse/rehearse-runs-script-unguarded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job's script that is called `mpirun.sh` is run whole, with `--version`, in the real directory and with no guard. It deletes the real result, and the verdict is EXACT.

**Cause,** by the finder's reading. mpi/launcher.go:28 cuts the name at its first dot, and :38 runs it, from rehearse/rehearse.go:146.

**Fix.** Only the endings under which MPI libraries install their launchers are dropped from a name. A rehearsal reads a launcher's arguments by its name alone, and leaves the look at its version to the guarded `kedge run`.

**Cost.** A wrapper with another ending is a script, and needs `--launcher` outside Slurm.
