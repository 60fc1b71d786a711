#!/bin/bash
# Each set is a directory, and one of its files is called mesh.cut-0. The job has no --output. Its next run finds no sets, as on other nodes.
# Wrong: Kedge takes that name for one of its own cuts, and silently leaves the file out of the checkpoint.
# Right (promise 3; "a directory stands for all that is in it"): the set comes back whole, or is not saved. CONTROL=1 calls it mesh.part-0.
. "$(dirname "$0")/../../lib/lib.sh" run
name=mesh.cut-0
control && name=mesh.part-0
run --watch 'set.{step}' --start-from none --check 11 -- sh -c "mkdir set.1; echo state >set.1/state; echo mesh >set.1/$name" ||
  { [ -z "$(steps durable)" ] && right "refused, with nothing saved"; no_setup "the first run"; }
rm -r set.1
run --watch 'set.{step}' -- true || no_setup "the second run"
[ -s set.1/$name ] && right "the set came back whole"
wrong "the durable checkpoint has only: $(ls set.1 | paste -sd' ')"
