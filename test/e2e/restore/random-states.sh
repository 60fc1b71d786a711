#!/bin/bash
# Seeded jobs save random states in each language and mode, and restore them from each place that can hold a copy.
# Right (promise 3): every byte comes back, and no other is touched. For a longer search, set SEEDS="$(seq 100 200)".
# Takes about 60 s
# Needs: gfortran python3-numpy
. "$(dirname "$0")/../../lib/lib.sh" random-states
[ -z "${SEEDS:-}" ] || { random_jobs "$SEEDS"; right "every byte came back"; }
LAUNCHES=3
# These restores arrive in stretches. The next job's link takes a ring, and the copies of the one after borrow the buffers.
FIXED="bytes=40000000 ranks=2 nodes=2 dense=0 blocks=0 threads=1 bound=no event=restart tier=disk pattern=s" random_jobs "5 7"
LAUNCHES=2 FIXED="bytes=100000000 ranks=3 nodes=3 spread=0 dense=1 blocks=0 threads=2 bound=no event=lose-node tier=disk wire=encrypted pattern=s" random_jobs 50
FIXED="bytes=40000000 ranks=3 nodes=3 spread=1 blocks=0 event=none tier=diskless keep=1 style=fortran" random_jobs 60
FIXED="bytes=40000000 nodes=3 blocks=1 style=python" random_jobs 1
right "every byte came back"
