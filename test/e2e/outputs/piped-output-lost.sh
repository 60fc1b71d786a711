#!/bin/bash
# --output names the file to which a script appends what its program prints, through cat, which stands for mpirun or srun. `kedge run` is killed, and the same command is run again.
# Wrong: the restore puts a copy in the file's place, and cat writes to the deleted one. All later output is lost, and the job exits with 0.
# Right: a refusal before the first save, or each step once, and then the script's own line. With CONTROL=1 the program itself has the file as its standard output.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build printer.c
script='{ ./model | cat; echo end; } >>history'; [ -z "$CONTROL" ] || script='{ ./model; echo end; } >>history'
"$K" run --output history -- sh -c "$script" >log1 2>&1 </dev/null & job=$!
within 120 eval 'test -e at-3 || grep -q "write the file itself" log1' || no_setup "$(cat log1)"
[ -e at-3 ] || wait $job || right "refused"
"$K" drain --wait >/dev/null || no_setup "no drain"
kill -9 $job; wait $job 2>/dev/null
within 120 test ! -e own.sock || no_setup "the agent stayed"
run --output history -- sh -c "$script" >log2 2>&1; rc=$?; cat log2
[ $rc = 124 ] || ! grep -q "launch 1" log2 && no_setup "status $rc"
[ "$rc $(xargs <history)" = "0 1 2 3 4 5 6 end" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs <history)"
