#!/bin/bash
# `kedge rehearse` is run in a directory whose name has a Latin-1 letter, and so is not UTF-8.
# Wrong: it dies with a Go panic. Right: it gives a verdict, or a plain refusal. With CONTROL=1 the name is UTF-8.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
name=$'r\xe9sultats'; control && name=résultats
mkdir "$name"; cd "$name"
timeout -k 5 100 "$K" rehearse -- "$T/rank" upto6 </dev/null >"$T/log" 2>&1
status=$?
cat "$T/log"
grep -aq '^goroutine ' "$T/log" && wrong "status $status, $(grep -am1 '^panic' "$T/log" | cut -c1-60)"
right "status $status"
