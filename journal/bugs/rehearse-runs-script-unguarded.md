# rehearse-runs-script-unguarded

Script: `test/privileged/rehearse/rehearse-runs-script-unguarded.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job's script that is called `mpirun.sh` is run whole, with `--version`, in the real directory and with no guard. It deletes the real result, and the verdict is EXACT.

**Cause,** by the finder's reading. mpi/launcher.go:28 cuts the name at its first dot, and :38 runs it, from rehearse/rehearse.go:146.

**Fix.** None has been tried yet, and the script is expected to fail.
