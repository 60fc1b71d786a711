#!/bin/bash
# One random campaign under Slurm, for trying new seeds. It needs root, and takes about half a minute a round.
#
#   SEED=17 ROUNDS=6 go run ./test/run -v test/measure/endings.sh
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh" slurm endings
campaign "${SEED:-$RANDOM}" "${ROUNDS:-6}"
