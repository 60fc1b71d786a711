#!/bin/bash
# Holds the runtime lost and the node-hours that `kedge status` gives against an outside clock: the job's own record of its steps, and this script's of the queue.
# The job loses a node, its leader, most of its racks, a frozen node and its whole allocation, and is stopped and rolled back. The last figure comes from the store alone.
#
#   SETUP      the seconds of the model's set-up: 2, or 0 if it is watched, since Kedge cannot see a watched program's
#   WAIT=1     the model waits for each save
#   WATCHED=1  it does not call Kedge
#   CHANGES=1  in place of those faults, `kedge run` starts its own agents, and the job is handed over and resumed on the same nodes
# Needs: openmpi-bin
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
build runtime-lost.c
watch=()
# shellcheck disable=SC2016 # the check's own shell expands it
[ -z "$WATCHED" ] || { watch=(--watch 'restart.{step}' --start-from none --check 'test -s "$1"' --prune); SETUP=${SETUP:-0}; }
export SETUP=${SETUP:-2}

allocate() { cluster up --nodes 5 --racks 5 --store-rate 2MB/s -- --interval 4s; }
launch() { date +%s.%N >>held; "$K" run --dir "$T/k" --spares 1 --max-failures 10 "${watch[@]}" -- mpirun -n 4 ./model >>job.out 2>&1 & job=$!; holds_nodes 5; }
# holds_nodes COUNT: notes that so many more are held from now on, or fewer.
holds_nodes() { echo "$1 $EPOCHREALTIME" >>nodes; }
ended() { wait "$job"; date +%s.%N >>held; holds_nodes $((CHANGES ? -2 : -5)); }
taken() { [ "$(wc -l <steps)" -ge "$1" ]; }
work() { within 120 taken $(($(wc -l <steps) + 330)) || no_setup "the job stands still: $(tail -5 job.out)"; }
worker() { ask status "[n['hello']['name'] for n in j['nodes'] if n['connected'] and n['hello']['name'] != j['leader']][0]"; }
# compare WHAT
compare() {
  op status --json >status.json 2>/dev/null
  python3 - "$1" <<'PY'
import json, sys
status = json.load(open("status.json"))
inside, held = status["runtime"], [float(line) for line in open("held")]
now = status["now_unix_ms"] / 1000 if len(held) % 2 else held[-1]
steps = [(int(n), float(a), float(b)) for n, a, b in map(str.split, open("steps")) if float(b) <= now]
took = {n: b - a for n, a, b in steps}  # the last time that each was taken
useful = sum(min(seconds, 0.5) for n, seconds in took.items() if n <= steps[-1][0])  # a longer one was frozen
queue = sum(back - left for left, back in zip(held[1::2], held[2::2]))
lost = now - steps[0][1] - queue - useful
node_seconds = sum(int(n) * (now - float(at)) for n, at in map(str.split, open("nodes")) if float(at) <= now)
node_error = inside["node_hours"] * 3600 / node_seconds - 1
error = inside["lost_ms"] / 1000 / lost - 1
print(f"{sys.argv[1]:22} lost {lost:5.1f} s, said {inside['lost_ms'] / 1000:5.1f} ({error:+.1%}); queue {queue:4.1f}, said {inside['queue_ms'] / 1000:4.1f};",
      f"node-hours {node_error:+.1%}; {inside['failures']} failures;", *(f"{loss['account']} {loss['ms'] / 1000:.1f}" for loss in inside["losses"]))
sys.exit(max(abs(error), abs(node_error)) > 0.1)
PY
}
conclude() {
  compare "after the end" || wrong "the two differ by more than a tenth"
  right "$(op status 2>/dev/null)"
}

# allocation HOSTS FLAG...: all hosts are this machine.
allocation() { "$K" run --store "$S" --hosts "$1" --shell "sh $T/shell" --agent "--listen 127.0.0.1:0 --interval 4s" --ranks 1 "${watch[@]}" "${@:2}" -- ./model >>job.out 2>&1 & job=$!; holds_nodes 2; }

touch steps
if [ -n "$CHANGES" ]; then
  S=$T/store; new_store
  echo "export KEDGE_AGENT_DIR=$T/\$1 KEDGE_AGENT_SOCKET=$T/\$1.sock KEDGE_AGENT_DOMAIN=\$1; exec sh -c \"\$2\"" >shell
  date +%s.%N >>held; allocation a1,a2; work
  for hosts in b1,b2 c1,c2 d1,d2; do
    old=$job; allocation $hosts --take-over; wait "$old"; holds_nodes -2; work; compare "a hand-over"
  done
  for _ in 1 2; do
    op halt >/dev/null; ended; sleep 10; date +%s.%N >>held; allocation d1,d2 --same-nodes; work; compare "the same nodes"
  done
  op halt >/dev/null; ended; conclude
fi
allocate; launch; work
node=$(worker); cluster kill "$node"; work; cluster start "$node"; compare "a node dies"
node=$(ask status "j['leader']"); cluster kill "$node"; work; cluster start "$node"; compare "the leader dies"
cluster kill rack0 rack1 rack2; sleep 15; cluster start rack0 rack1 rack2; work; compare "three racks die"
node=$(worker); cluster freeze "$node"; work; cluster thaw "$node"; compare "a node freezes"
op halt >/dev/null; ended; sleep 10; launch; work; compare "a clean stop"
op halt >/dev/null; ended; cluster down; sleep 10; allocate; launch; work; compare "a new allocation"
{ kill -9 "$job"; cluster kill all; ended; } 2>/dev/null; cluster down; sleep 5; allocate; launch; work; compare "a power cut"
pin=$(ask list "j[-1]['id']"); op pin "$pin" >/dev/null; work
op halt >/dev/null; ended; op rollback "$pin" >/dev/null || no_setup "no rollback"; launch; work; compare "a rollback"
op halt >/dev/null; ended; cluster down
conclude
