#!/bin/bash
# A model calls Kedge in one language, and prints its rows in another. Its standard output is a file of --output. It is killed two steps after a checkpoint.
# Wrong: the rows in the other language's buffer are missing, and the job exits with 0. Right: each step once. With CONTROL=1 gfortran has no buffers, and only it is tried.
# Needs: gfortran python3-numpy
. "$(dirname "$0")/../../lib/lib.sh" run
link() { c++ -o "$T/model" "$HERE/mixed-printer.cc" "$@" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build"; }
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; new_store "$T/store$jobs"; run_flags[1]=$T/store$jobs
  run --ranks 1 --output own -- sh -c 'exec "$@" >own' - "$@" || wrong "status $?"
  [ "$(xargs <own)" = "header $(seq 20 | xargs)" ] || lost+="$* left $(xargs <own). "
}
gfortran -shared -fPIC -o "$T/print.so" "$HERE/mixed-printer.f90" || no_setup "cannot build"
link "$T/print.so"
lost=
if control; then export GFORTRAN_UNBUFFERED_ALL=y; else job ../model cout; fi
job ../model fortran
job python3 "$HERE/mixed-printer.py"
[ -z "$lost" ] || wrong "$lost"
right "each step is there once"
