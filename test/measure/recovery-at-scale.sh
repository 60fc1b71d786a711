#!/bin/bash
# Strikes a job on many real agents again and again, and gives Kedge's own share of each recovery: from the fault until every rank has its
# bytes, less the launch. Noticing is by this script's clock, and the later stages by `kedge status`. It needs root.
#
#   NODES    agents in racks of 32, each with one rank of 16 KiB: 288. 96 are spares, in one rack. Allow a core for every 64.
#   FAULTS   in their order: "killed silent killed-rack silent-rack frozen". A silent node's packets are dropped, and a frozen one's kernel answers.
#            "silent-leader-rack" and its like must follow the loss of a rack. They strike the leader, and the spares beside it that have taken that rack's place.
#            With "late", two nodes stand still for a moment, so that the leader bears more silence from then on.
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" own-network local
packages nftables iproute2
spares=96 working=$((${NODES:-288} - 96))
build resume-at-scale.c
cluster up --nodes "$working" --racks $((working / 32)) --spares $spares --plain-store --restore-wait 30s
: >saved
"$K" run --dir "$T/k" --spares $spares --ranks "$working" -- ./model >job.log 2>&1 &
nft -f - <<'END'
table ip power {
  set ports { typeof th dport; }
  set pairs { typeof th sport . th dport; }
  chain in { type filter hook input priority 0; tcp dport @ports drop; th sport . th dport @pairs drop; }
}
END

has_saved() { [ "$(wc -l <saved)" -ge "$1" ]; }
# processes NODES: the agents and ranks of the nodes that match a pattern.
processes() { grep -lzE "(^|/)($1)$" /proc/[0-9]*/{cmdline,environ} 2>/dev/null | cut -d/ -f3 | sort -u; }
# power_cut PID...: prints the rules that drop all that comes to their sockets.
power_cut() {
  ss -Htanp | grep -E "pid=($(IFS='|' && echo "$*"))," | awk '{ sub(/.*:/, "", $4); sub(/.*:/, "", $5)
    print "add element ip power", $1 == "LISTEN" ? "ports { " $4 " }" : "pairs { " $5 " . " $4 " }" }'
}
# Each fault takes the next rack or a node of it. The lead has gone to a spare by then.
rack=0 saves=1
await has_saved 1
await holds status "int(j['leader'][4:]) >= $working"
for fault in ${FAULTS:-killed silent killed-rack silent-rack frozen}; do
  if [ "$fault" = late ]; then
    mapfile -t pids < <(processes "node0|node$((working - 1))")
    for stall in 1.2 1.2 1.2 2.2; do kill -STOP "${pids[@]}" && sleep $stall && kill -CONT "${pids[@]}" && sleep 1.1; done
    continue
  fi
  sleep "10.$RANDOM"
  chosen="n['hello']['domain'] == 'rack$((++rack))'"
  if [[ $fault == *leader* ]]; then
    sleep "10.$RANDOM" # the nodes stand by the next
    chosen="n['hello']['name'] == j['leader'] or n['connected'] and n['hello']['domain'] == 'rack$((working / 32))'"
  fi
  victims=$(ask status "'|'.join(n['hello']['name'] for n in j['nodes'] if $chosen)")
  [[ $fault == *-rack ]] || victims=${victims%%|*}
  mapfile -t pids < <(processes "$victims")
  [[ $fault != silent* ]] || power_cut "${pids[@]}" | nft -f -
  struck=$EPOCHREALTIME lines=$(wc -l <job.log)
  kill -STOP "${pids[@]}"
  [[ $fault != killed* ]] || kill -KILL "${pids[@]}"
  await has_saved $((++saves))
  noticed=$(date -d "$(tail -n +$((lines + 1)) job.log | grep -m1 '^kedge run:' | cut -d' ' -f3)" +%s.%N)
  echo "$fault: $(ask status "(lambda s: 'own %.2f: noticing %.2f, replacing %.2f, choosing %.2f, reading %.2f; launch %.2f' % (
    $noticed - $struck + s['replacing'] + s['choosing'] + s['reading'], $noticed - $struck, s['replacing'], s['choosing'], s['reading'], s['starting']))(
    {s['account']: s['ms'] / 1000 for s in j['runtime']['last_recovery']})"); saved after $(awk -v t="$struck" 'END { printf "%.2f", $1 - t }' saved)" >>figures
done
[ ! -e differs ] || wrong "a rank restored other bytes than it saved"
grep -h '^kedge run:' job.log && cat figures
right "$(grep -c ' launch [0-9]*:' job.log) launches for $((saves - 1)) faults, with $((working + spares)) agents"
