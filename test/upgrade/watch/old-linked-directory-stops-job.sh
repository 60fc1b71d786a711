#!/bin/bash
# OLD is release 0.5. It saves a watched job whose sets are directories. The first has the mesh in a directory, and the later ones link to that. The new release resumes it.
# Wrong: such a link now counts as the files behind it, and in the old checkpoint as one. So the first new set is called oversized, and every run ends with 70.
# Right: the job goes on as it did. With CONTROL=1 the new release also makes the first run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) $1); do
  mkdir r.$step
  ln -s ../r.0/mesh r.$step/mesh
  echo $step >r.$step/state
done
M
mkdir -p r.0/mesh r.1
echo mesh | tee r.0/mesh/{points,faces}
ln -s ../r.0/mesh r.1/mesh; echo 1 >r.1/state
first=${OLD:?}/bin/kedge
! control || first=$K
K=$first run --watch 'r.{step}' ${CONTROL:+--start-from 1} -- sh -e ../model.sh 3 || no_setup "the first run"
run --max-failures 1 --watch 'r.{step}' -- sh -e ../model.sh 6 >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[[ "$status $(steps durable)" == 0*6 ]] && right "the job went on"
wrong "status $status: $(grep -m1 'as in the last' ../log)"
