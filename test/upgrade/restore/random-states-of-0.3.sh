#!/bin/bash
# OLD is release 0.3.0, which saves a random state. Right (promise 3): every byte comes back. For a longer search, set SEEDS.
# Needs: gfortran python3-numpy
. "$(dirname "$0")/../../lib/lib.sh" random-states
LAUNCHES=1 FIXED=${FIXED-bytes=20000000 ranks=2 nodes=2 bound=no pattern=s} random_jobs 3 3
right "every byte came back"
