#!/bin/bash
# A watched job of one node is exported. One bit of the key "listed" flips in the summary, and one byte of a restart file changes. In a second copy, contents.json is a FIFO.
# Wrong: the first passes for an export of 0.3.0, and is imported with no checksums. The import of the second never ends.
# Right (promise 3): both are refused. With CONTROL=1 the export is whole, and must be imported.
. "$(dirname "$0")/../../lib/lib.sh" run
run --watch 'r.{step}' --start-from none --check 2 -- sh -c 'echo 1 >r.1' && op export ../flipped && cp -a ../flipped ../piped || no_setup "the export"
new_store "$T/second"; run_flags[1]=$T/second
import() { run --max-failures 1 --ranks 1 -- "$K" import "../$1" 2>&1 | tee ../log; }
control && import flipped && grep -q 'it is durable' ../log && right "the whole export is imported"
sed -i 's/"listed"/"lisued"/' ../flipped/checkpoint.json; echo 9 >../flipped/rank0/files/r.1
rm ../piped/rank0/contents.json; mkfifo ../piped/rank0/contents.json
for copy in flipped piped; do
  import $copy
  ! control && grep -q 'copy the export again' ../log || wrong "the $copy export was not refused"
done
right "both are refused"
