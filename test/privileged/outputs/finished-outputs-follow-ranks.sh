#!/bin/bash
# Each rank finishes an output of its own at each step, and adds a row to a shared one in its turn. The job goes on with three ranks, then two, then three.
# Wrong: the lists of finished outputs bind it to its layout, or a row is lost. Right: the files of an unbroken run. With CONTROL=1 it keeps two ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
build seasons.c
cluster up --nodes 2 --racks 2
mkdir job; cd job
sizes=(3 2 2); control && sizes=(2 2 2)
want=
for leg in 0 1 2; do
  LOST=1 ranks "${sizes[leg]}" ../model $((2 * leg + 2)) || wrong "leg $leg failed"
  for step in $((2 * leg + 1)) $((2 * leg + 2)); do want+=" $(seq -f "$step.%g" 0 $((sizes[leg] - 1)) | xargs)"; done
done
ranks 3 ../model 6 || wrong "the job cannot save on more ranks"
[ " $(xargs <shared)" = "$want" ] && [ " $(cat own-?.? | xargs)" = "$want" ] && right "each row is there once"
wrong "the shared output has $(xargs <shared), and the others $(cat own-?.? | xargs)"
