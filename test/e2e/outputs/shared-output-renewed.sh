#!/bin/bash
# Four ranks append to one file, and each protects it. `kedge run` is killed, and the same command is run again, which has the restore put a copy in the file's place.
# Wrong: each rank makes a copy under the same temporary name. One renames another's half-made copy over the output, or replaces the file that another has opened.
# Right (promise 14): the job finishes, and the file has its old bytes and each step once. CONTROL=1 has one rank.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build shared-appender.c
ranks=4; [ -z "$CONTROL" ] || ranks=1
"$K" run --ranks $ranks -- ./model >log1 2>&1 </dev/null & job=$!
within 120 test -e at-3 || no_setup "$(cat log1)"
"$K" drain --wait >/dev/null || no_setup "no drain"
kill -9 $job; wait $job 2>/dev/null
within 120 test ! -e own.sock || no_setup "the agent stayed"
touch go-on
run --ranks $ranks --max-failures 1 -- ./model >log2 2>&1; rc=$?; cat log2
[ $rc = 124 ] || ! grep -q "launch 1" log2 && no_setup "status $rc"
old=$(grep -c earlier history); new=$(grep -v earlier history | sort | xargs)
[ "$rc $old $new" = "0 3000000 $(echo {1..6}\ {0..3} | xargs -n2 | awk -v n=$ranks '$2 < n' | xargs)" ] && right "each step is there once"
wrong "status $rc, and the file has $old of its 3000000 old lines, and then: $new"
