#!/bin/bash
# A bucket has two servers. One agent of 48 has started through the first, and the other 47 then start at once through the second, which counts their requests.
# Wrong: each reads the store's log for itself, with 15 requests or more. Thousands then keep each other from ever starting.
# Right: the first reads it for them, and they make fewer than 5 requests each.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
export AWS_ACCESS_KEY_ID=crowd AWS_SECRET_ACCESS_KEY=a-secret-of-this-test KEDGE_KEY_FILE=$T/key.pem
through() { S="s3://kedge?known-as=crowd&endpoint=http://127.0.0.1:740$1"; }
requests() { python3 -c 'import json, urllib.request as r; print(json.load(r.build_opener(r.ProxyHandler({})).open("http://127.0.0.1:7401/_counters/own"))["operations"])'; }
for i in 0 1; do
  "$K" store serve --dir "$T/server$i" --listen "127.0.0.1:740$i" --servers 127.0.0.1:7400,127.0.0.1:7401 --index $i >"$T/served$i" 2>&1 &
  await grep -q s3:// "$T/served$i"
done
through 0
"$K" init "$S" >/dev/null || no_setup "no store"
store_made=1
# With so long a heartbeat, a stall of the machine does not pass for a silent agent.
crowded=(--nodes 48 --heartbeat 4s --diskless --memory 256MiB)
agent n0 rack0 one "${crowded[@]}"
await grep -q "joining epoch" "$T/n0.log"
through 1
for i in {1..47}; do agent "n$i" "rack$((i % 4))" one "${crowded[@]}"; done
joined() { [ "$(grep -l "joining epoch" "$T"/n*.log | wc -l)" = 48 ]; }
await joined
made=$(requests)
through 0
up 48
((made > 0 && made < 5 * 47)) || wrong "47 agents made $made requests"
right "47 agents made $made requests"
