#!/bin/bash
# A Fortran OpenMP model with 4 MB of threadprivate data, run as such models are (ulimit -s unlimited, OMP_STACKSIZE), dies of SIGSEGV
# at its first checkpoint if it protects an output. The library starts its threads with default attributes; glibc takes thread-local data out of the default
# stack (2 MiB under "unlimited", else ulimit -s), and leaves a few kB, where the survey of outputs needs over 32.
# Right (promise 10, "The library never aborts your program"): the program saves, and finishes. CONTROL=1 has 8 kB of such data.
. "$(dirname "$0")/../../lib/lib.sh" local
work=500000; [ "$CONTROL" = 1 ] && work=1000
mpif90 -O2 -cpp -DWORK=$work -fopenmp -o prog "$HERE/threadprivate-crash.f90" -I"$P/include" -L"$P/lib" -lkedge_fortran -lkedge -Wl,-rpath,"$P/lib" || exit 2
seen=
for output in "" output; do
  "$K" local up --dir "$T/k" --nodes 2 --racks 2 >/dev/null || exit 2
  { (ulimit -c 0; ulimit -s unlimited; OMP_NUM_THREADS=2 OMP_STACKSIZE=64M timeout -s KILL 110 "$K" local exec --dir "$T/k" -- ./prog $output) >log 2>&1; rc=$?; } 2>/dev/null
  grep -q 'the model itself runs' log || { cat log; exit 2; }
  [ $rc = 0 ] && grep -q '^finished' log || seen="$seen status $rc, with an array and ${output:-no output};"
  "$K" local down --dir "$T/k" >/dev/null; rm -rf k energy.txt
done
[ -z "$seen" ] && { echo "RIGHT: the program finished"; exit 0; }
echo "WRONG: libkedge crashed or refused the program:$seen"; exit 1
