#!/bin/bash
# Times what a file of --output with $MIB of saved rows costs a resumed launch, a save and a failure, in milliseconds.
# One Python model appends to the file, and one empties it as it starts. Each has a million objects. To compare with a release:
#
#   go run ./test/run -v test/measure/output-rules.sh; go run ./test/run -v -release 0.6 test/measure/output-rules.sh
#
# "start" runs from the command, or the crash, to the program's first line. "open" is the time to open and close any other file.
# shellcheck disable=SC1091,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" run
mib=${MIB:-1024}
for mode in a w; do
  mkdir "$T/$mode"; cd "$T/$mode"; new_store "$PWD.store"
  run_flags=(--store "$PWD.store" --agent "--dir $PWD.disk" --ranks 1 --output rows)
  run -- python3 "$HERE/output-rules.py" $mode "$mib" 10 2>../log || no_setup "$(cat ../log)"
  date +%s.%N >../since
  times=$(run -- python3 "$HERE/output-rules.py" $mode "$mib" 30 2>../log) || wrong "$(cat ../log)"
  echo "mode $mode: $times"
  tail -c +$(((mib << 20) + 1)) rows | cmp - <(seq 30) || wrong "the output has other rows"
  rm rows*
done
right "the output has each step once"
