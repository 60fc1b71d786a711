# failed-load-unmatches-collectives

Script: `test/privileged/bindings/failed-load-unmatches-collectives.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual: both copies of a saved checkpoint are damaged.

**How it showed.** A failed load runs the routine on early ranks and not on late ones. With an `MPI_Allreduce` in it, the second load never ends.

**Cause,** by the finder's reading. A probe after the verdict fails at once, and the loop is then not entered: `begin_load` in client/c/calls/fields.c, `Probe` in internal/node/runs/round.go.

**Fix.** None has been tried yet, and the script is expected to fail.
