#!/bin/bash
# `kedge run` launches $NODES nodes of 127 ranks, by default 2,048, on a real Slurm controller, and again after the loss of a node.
# It does so for a plain srun, a script, --multi-prog, two programs, uneven counts, nodes of two sizes and a heterogeneous job.
# The agents are imitated, and no node has a slurmd. So each srun is ended once it has said where its tasks go.
# Right: Slurm puts the ranks where Kedge expects them, and a loss moves those up to the nearest spare only. The controller
# takes under a second over the step, and srun uses under 2 s of processor time more than without Kedge. Wall times are printed.
# With CONTROL=1 there are 64 nodes, whose ranks are listed.
# Needs: slurm-wlm munge iproute2 util-linux procps, and Go.
. "$(dirname "$0")/../../lib/lib.sh" bare-slurm
nodes=${NODES:-2048} spares=8; ! control || nodes=64
all=$((nodes + spares)) ocean=$((nodes * 3 / 4)) ice=$((nodes / 4)) ranks=$((nodes * 127))
(cd "$HERE" && go build -buildvcs=false -o "$T/members" ./members) || no_setup "go build"
new_store
for i in 1 2 3 4 5; do
  "$K" agent --store "$S" --name voter$i --host voter$i --domain voter$i --nodes $((all + 5)) --dir "$T/disk$i" --socket "$T/sock$i" --listen 127.0.0.1:0 --advertise 127.0.0.1 2>/dev/null &
done
await holds status "sum(n['up'] for n in j['nodes']) == 5"
echo none >dead
for ((i = 1; i <= all; i += 1024)); do ./members "$S" "$T/nodes" $i $((i + 1023 < all ? i + 1023 : all)) & done
all_are_up() { sleep 1; holds status "sum(n['up'] for n in j['nodes']) == $((all + 5))"; }
await all_are_up

# This srun leaves the file "placed", with each node's first and last rank, and "planned", with the same from Kedge's list.
# Then it leaves "cost", with the time of day and its own processor time.
mkdir bin
cat >bin/srun <<'M'
#!/bin/bash
case "$*" in
  *--job-name=kedge-probe*) exit 0 ;;
  *--job-name=kedge-*) exec cat >/dev/null ;;
esac
PATH=${PATH#*:} log=srun.$$
: >$log; srun -v "$@" >$log 2>&1 & disown
until (($(grep -c 'launching StepId' $log) >= WORKING)); do kill -0 $! || { head -c 2000 $log; exit 1; }; sleep 0.02; done
now=$(date +%s%3N) ticks=$(awk '{ sum += $14 + $15 } END { print sum }' /proc/{$$,$!}/stat)
kill -9 $!
sed -nE 's/.*launching StepId.* on host (.*), ([0-9]+) tasks: \[([0-9]+)-.*/\1 \2 \3/p' $log | sort >placed
uniq -c "${KEDGE_HOSTFILE:-/dev/null}" | awk '{ print $2, $1, first + 0; first += $1 }' | sort >planned
echo "$now $((ticks * 10))" >cost.new; mv cost.new cost
[ -z "$KEDGE_LAUNCH" ] || exec sleep 1000
M
chmod +x bin/srun
export WORKING=$nodes

# allocate: gives this shell the variables of a job with the options in $shape. Each has a new controller with the nodes in $kinds,
# which would otherwise be busy trying to end the last one's steps.
allocate() {
  unset $(compgen -v SLURM_ | grep -vx 'SLURM_CONF\|SLURM_PREFIX'); rm -f variables
  [ -z "${holder:-}" ] || kill_tree "$holder"
  start_controller "${kinds[@]}"
  salloc -Q "${shape[@]}" bash -c 'export -p | grep " SLURM_" >variables.new; mv variables.new variables; exec sleep 1000' & holder=$!
  await test -e variables
  . <(sed 's/^declare -x/export/' variables)
} 2>/dev/null
# measure NAME BEGAN STEP_MS: judges the launch that began at that time.
measure() {
  local ended cpu spent=$(($(step_ms) - $3))
  read -r ended cpu <cost; rm cost
  echo "$1: $((ended - $2)) ms; srun used $cpu ms, and the controller $spent ms"
  [ "$1" != plain ] || { plain_cpu=$cpu; return; }
  ((spent < 1000 && cpu < plain_cpu + 2000)) || wrong "$1 was slow"
  ! grep -Ff dead placed || wrong "$1: a dead node has ranks"
  [ "$(awk '{ sum += $2 } END { print sum }' placed)" = "$(awk '{ sum += $2 } END { print sum }' planned)" ] || wrong "$1: ranks are missing"
  # srun numbers each program's tasks from 0. Where nodes differ, Slurm deals the ranks anew after a loss.
  local same=1-3
  case $1 in coupled* | components*) same=1-2 ;; "mixed, after a loss") same=1 ;; esac
  diff <(cut -d ' ' -f $same planned) <(cut -d ' ' -f $same placed) >differ || wrong "$1: Slurm has placed the ranks otherwise: $(head differ)"
}
launched_at() { date -d "$(sed -nE 's/^kedge run: ([0-9:.]+) launch [0-9]+:.*/\1/p' job.out | tail -n 1)" +%s%3N; }
# try NAME SPARES COMMAND...: each loses a node of its own, just after the last one's spare.
victim=2
try() {
  local name=$1 spent job moved
  allocate; spent=$(step_ms)
  PATH=$T/bin:$PATH "$K" run --store "$S" --spares "$2" -- "${@:3}" >job.out 2>&1 & job=$!
  within 120 test -e cost || wrong "$name: no step was made: $(tail job.out ctld.log | cut -c1-300)"
  measure "$name" "$(launched_at)" "$spent"; mv planned before
  spent=$(step_ms)
  printf 'nid%05d\n' $victim >>dead; victim=$((victim + nodes / spares + 1))
  within 120 test -e cost || wrong "$name: no step was made after the loss: $(tail job.out ctld.log | cut -c1-300)"
  measure "$name, after a loss" "$(launched_at)" "$spent"
  moved=$(comm -13 before planned | wc -l)
  echo "  $moved nodes have other ranks"
  control || ((moved <= nodes / $2)) || wrong "$name: the spare was not the nearest"
  kill_tree $job; wait $job
} 2>/dev/null

kinds=("$all:128") shape=(--no-kill -N "$all" --ntasks-per-node=127)
allocate; spent=$(step_ms) began=$(date +%s%3N)
PATH=$T/bin:$PATH SLURM_OVERLAP=1 srun -N $nodes -n $ranks true || no_setup "plain srun"
measure plain "$began" "$spent"

kinds=("$ice:96" "$((ocean + spares)):192") shape=(--no-kill -N "$all" --exclusive)
try mixed $spares srun -n $ranks true

kinds=("$all:128")
shape=(--no-kill -N $((ocean + spares / 2)) --ntasks-per-node=127 : --no-kill -N $((ice + spares / 2)) --ntasks-per-node=64)
try components $((spares / 2)) srun true : true

shape=(--no-kill -N "$all" --ntasks-per-node=127)
printf '0-%d true\n* true\n' $((ocean * 127 - 1)) >programs
try srun $spares srun true
try script $spares sh -c 'kedge launch -- srun true'
try multi-prog $spares srun --multi-prog programs
try uneven $spares srun -n $((ranks - 30)) true
try coupled $spares srun -n $((ocean * 127)) true : -n $((ice * 127)) true
try coupled-script $spares sh -c "kedge launch -- srun -n $((ocean * 127)) true : -n $((ice * 127)) true"
right "each launch was quick"
