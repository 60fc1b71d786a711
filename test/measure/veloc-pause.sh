#!/bin/bash
# Times a resumed VeloC program of two ranks, in milliseconds: with protected memory, and with a file for each rank.
# Needs: openmpi-bin libopenmpi-dev
# shellcheck disable=SC1091,SC2015,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_btl=self,vader KEDGE_AGENT_DIR=$T/disk
build veloc-pause.c
launch() { op run -- mpirun -n 2 ../model "$1" 2>../log; }
for kind in memory file; do
  mkdir "$T/$kind"; cd "$T/$kind"
  S=$T/$kind-store
  new_store
  launch $kind >/dev/null && times=$(launch $kind) && [[ $times == "step 10 "* ]] || wrong "$(cat ../log)"
  echo "$kind: ${times#step 10 }"
done
right "every restart read what was saved"
