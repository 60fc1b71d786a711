#!/bin/bash
# chain.sh NEW OLD [VARIANT...]: times chains of five Slurm allocations with two installs, three times each, side by side. It mostly waits.
# Needs: root, slurm-wlm munge iproute2 util-linux libfuse3-dev fuse3 pkg-config libopenmpi-dev
set -eu
new=${1:?give the install to measure} old=${2:?and that of release 0.4.0}
shift 2
(($#)) || set -- before chain late same-nodes
for variant; do
  for try in 1 2 3; do
    [ "$variant" = before ] && prefix=$old || prefix=$new
    VARIANT=$variant PREFIX=$prefix bash "$(dirname "$0")/one-chain.sh" 2>&1 | sed "s/^/$variant $try: /" &
    sleep 5 # so that no two change at once
  done
done
wait
