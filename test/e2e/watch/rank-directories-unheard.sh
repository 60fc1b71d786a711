#!/bin/bash
# Two nodes write sets to 'processor{rank}/{time}' on shared storage, and each appends to an output of its own. All is well until the first
# relaunch. From then on processor1/ exists before the launch, and only the first node follows existing directories. So no later set is ever
# saved, for the false reason that the output's writer writes no restart file, and `kedge run` gives up on a job that did nothing wrong.
# Right: the job resumes, saves, and exits with 0. CONTROL=1 leaves the crash out.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 3 --racks 3
mkdir job; cd job
cat > ../model.sh <<'M'
t=${KEDGE_RESTORED_SET:-0}
mkdir -p processor$KEDGE_RANK
while [ $t -lt 10 ]; do
  t=$((t + 1)); sleep 0.4; echo $t >> out.$KEDGE_RANK; sleep 0.3
  [ $t$KEDGE_LAUNCH$CONTROL = 51 ] && exit 1
  mkdir processor$KEDGE_RANK/$t; printf '%09d' $t > processor$KEDGE_RANK/$t/U
done
M
timeout -k 10 100 "$K" run --dir "$T/k" --ranks 2 --watch 'processor{rank}/{time}' --start-from none --check 18 --output 'out.*={time}' -- sh ../model.sh >../log 2>&1; rc=$?
cut -c1-220 ../log
[ $rc = 124 ] && exit 2
[ $rc = 0 ] && [ "$(xargs < out.1)" = "$(seq 10 | xargs)" ] && { echo "RIGHT: exit 0, and each step once"; exit 0; }
echo "WRONG: exit $rc: $(tail -1 ../log)"; exit 1
