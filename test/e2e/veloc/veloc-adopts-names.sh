#!/bin/bash
# A VeloC job's first launch finds the real library's links of "mesh" in `persistent`. Links of "tides" and "winds" appear after it has saved.
# Right (promise 3): it keeps its mesh without being asked. For the others it is refused until the user chooses, and a misspelt name is no choice.
# The choice lasts, and a name that was declined can still be adopted. With CONTROL=1 all the links are there from the start.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
link() { for name; do for rank in 0 1; do echo "$name" >"$name.$rank"; ln -s "$T/$name.$rank" "persistent/$name-$rank-7.dat"; done; done; }
build veloc_calls.c
cluster up --nodes 2 --racks 2
mkdir persistent; link mesh
control && link tides winds
run save:{ocean,ice}:10 && run restart:{ocean,ice} offered:mesh:7 save:{ocean,ice}:20 || wrong "$(cat log)"
if ! control; then
  link tides winds
  run restart:ocean && wrong "the job was not asked about the new links"
  KEDGE_VELOC_ADOPT=tide run restart:ocean && wrong "a misspelt name was taken for a choice"
  KEDGE_VELOC_ADOPT=tides run restart:{ocean,ice} save:{ocean,ice}:30 || wrong "$(cat log)"
  run offered:{mesh,tides}:7 offered:winds:-1 || wrong "the choice did not last: $(cat log)"
  KEDGE_VELOC_ADOPT=winds run restart:{ocean,ice} save:{ocean,ice}:40 || wrong "$(cat log)"
fi
run offered:{mesh,tides,winds}:7 || wrong "$(cat log)"
on "$K" list | grep pinned && wrong "a choice has left a pin"
right "the job has the names that it adopted"
