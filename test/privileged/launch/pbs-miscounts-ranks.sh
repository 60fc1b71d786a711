#!/bin/bash
# Under an imitation of PBS, `kedge run -- ./model` gets a node file with one host on four lines (select=1:mpiprocs=4),
# and then one with a chunk of one rank and two of three (select=1:mpiprocs=1+2:mpiprocs=3).
# Wrong: it starts 1 rank in place of 4, and 6 in place of 7, with no warning, and exits with 0.
# Right: each job has as many ranks as its node file has lines, or is refused before it starts. CONTROL=1 has two ranks on each of two hosts.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
printf '#!/bin/sh\necho '\''{"Jobs":{"7.server":{}}}'\''\n' >bin/qstat; chmod +x bin/qstat
export PBS_JOBID=7.server PBS_NODEFILE=$T/nodes KEDGE_AGENT_DIR=$T/disk KEDGE_SOCKET=$T/own.sock
files=("a1 a1 a1 a1" "a1 b1 b1 b1 a2 a2 a2") miscounts=
control && files=("a1 a1 b1 b1")
for i in "${!files[@]}"; do
  new_members 9 job$i
  printf '%s\n' ${files[i]} >nodes
  racks="--topology $T/racks.txt"
  grep -q b1 nodes || racks=
  timeout -k 10 100 env -C job$i kedge run --store checkpoints --agent "$racks" -- "$T/model" 1 2 >job$i/log 2>&1; status=$?
  cat job$i/log
  ranks=$(sed -n 's/.* launch 1: \([0-9]*\) ranks.*/\1/p' job$i/log)
  [ -n "$ranks" ] || [ $status = 2 ] || no_setup "status $status"
  [ "${ranks:-$(wc -l <nodes)}" = "$(wc -l <nodes)" ] || miscounts+="; $ranks ranks for \"${files[i]}\", with status $status"
done
[ -z "$miscounts" ] || wrong "${miscounts#; }"
right "the ranks came from the node file"
