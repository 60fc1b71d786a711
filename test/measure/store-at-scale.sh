#!/bin/bash
# Starts many real agents on a new, throttled store, and drains a checkpoint. A new allocation with empty disks then restores it, and checks
# every byte. It gives each start's time and requests, and the share of the store's rate that the drain and the restore get.
#
#   NODES    agents in racks of 32, each with one rank: 256. Allow a core for every 64.
#            All nodes share one disk, so the ranks call 10 ms apart. With 2,048 nodes and disks, set KIB=512.
#   KIB      the mean size of a shard, which does not compress: 2048
#   UNEVEN   if set, shards differ 46 times over, and not 3
#   STRIPES  servers, each with its own rate and knee, and as many neighbouring nodes: 1
#   MB       the store's rate in all, in MB/s: by default what moves the checkpoint in about 35 s
#   LATENCY  of each of its operations: 50ms
#   KNEE     transfers at once above which it slows down: 64
#   DISKLESS if set, the nodes have no disks
#   KEEP     a directory that gets the logs, and a trace of the store's counters
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
nodes=${NODES:-256} kib=${KIB:-2048} stripes=${STRIPES:-1} seed=$RANDOM
mb=${MB:-$((nodes * kib * 1024 / 35000000 + 1))}
build store-at-scale.c
[ -z "${KEEP:-}" ] || first_at_exit "tar -czf '$KEEP/logs.tgz' -C '$T' k/logs; cp '$T'/*.log '$T'/*.json '$KEEP'"

# counter NAME: one of the store's, which start at 0 with its server.
counter() { "$K" store counters "$S" | python3 -S -c "import json,sys; print(json.load(sys.stdin)['$1'])"; }
# allocate NAME: serves the store, and starts the agents.
allocate() {
  local i team=()
  servers=()
  for ((i = 0; i < stripes; i++)); do
    ((stripes == 1)) || team=(--listen "127.0.1.$((i + 1)):$port" --index "$i" --servers "$(seq -s , -f "127.0.1.%g:$port" "$stripes")")
    "$K" store serve --dir "$T/store${i#0}" --credentials-file "$T/keys" --rate "$((mb * 1000 / stripes))kB/s" --latency "${LATENCY:-50ms}" --knee "${KNEE:-64}" \
      "${team[@]}" >"$1$i.url" 2>>store.log &
    servers+=($!)
    await test -s "$1$i.url"
  done
  S=$(cat "$1"0.url)
  [ -n "$(ls store)" ] || new_store
  local before start=$EPOCHREALTIME
  before=$(counter operations)
  # One thread to run on keeps 2,048 agents and their ranks within the usual 32,768 process IDs.
  GOMAXPROCS=1 cluster up --nodes "$nodes" --racks $((nodes / 32)) --store-at "$S" --memory $((16 * kib + 65536))KiB --binary "$T/striped" --restore-wait 1m ${DISKLESS:+--diskless}
  awk "BEGIN { printf \"$1 start: %.1f s, %.1f requests a node\n\", $EPOCHREALTIME - $start, ($(counter operations) - $before) / $nodes }" | tee -a figures.log
  [ -z "${KEEP:-}" ] || while echo "$EPOCHREALTIME $("$K" store counters "$S")" && [ -e "/proc/${servers[0]}" ]; do sleep 1; done >"$1-counters.log" 2>&1 &
}
# launch NAME: runs the job.
launch() {
  "$K" run --dir "$T/k" --ranks "$nodes" -- ./model "$kib" "$seed" "${UNEVEN:-}" >"$1.log" 2>&1 || wrong "the job failed: $(tail -n 5 "$1.log")"
  op events --json >"$1.json"
}
# event NAME KIND FIELD: of the last such event of that launch.
event() { python3 -S -c "import json,sys; print([e['$3'] for e in map(json.loads, sys.stdin) if e['kind'] == '$2'][-1])" <"$1.json"; }
# share NAME MILLISECONDS: sets that time against what the store needs for the bundles.
share() {
  { find store -type f -name '*.bundle' -printf '%s\n' && find store -type l -name '*.bundle' -printf '%l\n' | sed 's/.*"Size":\([0-9]*\).*/\1/'; } |
    awk "{ bytes += \$1 } END { printf \"$1: %.1f s, %.1f%% of $mb MB/s\n\", $2 / 1000, bytes / $mb / $2 / 10 }" | tee -a figures.log
}

# This starts an agent with the address of its own stripe.
port=$((20000 + RANDOM % 10000))
cat >striped <<END
#!/bin/bash
[[ \$* =~ --name.node([0-9]+) ]] && set -- "\${@/127.0.1.1:/127.0.1.\$((BASH_REMATCH[1] * $stripes / $nodes + 1)):}"
exec "$K" "\$@"
END
chmod +x striped
mkdir store
allocate first
launch drain
share drain "$(event drain durable took_ms)"
cluster down
kill "${servers[@]}" && wait "${servers[@]}"
rm -rf k/node*
allocate second
[ "$(counter bytes_read)" = 0 ] || no_setup "the read has begun before the launch"
launched=$(date +%s%3N) # agents read ahead from then on, while the ranks start
launch restore
share "cold restore" $(($(event restore restore unix_ms) - launched))
[ ! -e differs ] || wrong "a rank restored other bytes than it saved"
[ "$(grep -c '^checked' restore.log)" = "$nodes" ] || wrong "not every rank has restored: $(tail -n 5 restore.log)"
right "$(awk '/^checked/ { sum += $2 } END { printf "%.0f", sum }' restore.log) bytes on $nodes agents"
