#!/bin/bash
# A Fortran model empties its file of --output as it starts, and opens it for each row. It is killed two steps after a checkpoint.
# Wrong: it is refused, though the kernel can say who closed the file. Right: each step once.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
build reopener.f90
run --ranks 1 --max-failures 2 --output own -- ../model >../log 2>&1 || { grep -q fanotify ../log && no_setup "$(cat ../log)"; wrong "$(cat ../log)"; }
[ "$(xargs <own)" = "header $(seq 20 | xargs)" ] || wrong "the output has $(xargs <own)"
right "each step is there once"
