#!/bin/bash
# Models in C and Python never flush their outputs, and are killed two steps after a checkpoint. Each is run with --output-flushed if that is accepted.
# Wrong: the rows that were in their buffers are missing, and the job exits with 0. Right: each step once. With CONTROL=1 no model is killed.
# Needs: python3-numpy
. "$(dirname "$0")/../../lib/lib.sh" run
build hoarder.c
unharmed=; control && unharmed=UNHARMED=1
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; new_store "$T/store$jobs"; run_flags[1]=$T/store$jobs
  run --ranks 1 --output own --output-flushed -- env $unharmed "${@:2}" || run --ranks 1 --output own -- env $unharmed "${@:2}" || wrong "status $?"
  [ "$(cat own named | xargs)" = "$1 $(seq 20 | xargs)" ] || wrong "the outputs of ${*:2} have $(cat own named | xargs)"
}
job "header $(seq 20 | xargs)" ../model
job "$(seq 7 20 | xargs)" LATE=1 ../model
job "header $(seq 20 | xargs)" python3 "$HERE/hoarder.py"
job "header $(seq 20 | xargs)" FROZEN=1 python3 "$HERE/hoarder.py"
right "each step is there once"
