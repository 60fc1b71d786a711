#!/bin/bash
# A job makes a required call every second, and does not wait for it. One node's link turns so thin that each of its bundles takes about 4 s.
# Wrong: the other nodes' times include their wait for its earlier saves, so it never stands out, and keeps its rank.
# Right (faults.md: a node that "holds up checkpoints" is sick, and is replaced): a spare takes its rank.
# With CONTROL=1 the job waits for each save.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
victim=node1 call=c; ! control || call=
echo "$victim 9" >"$T/zones"
cat >program <<END
#!/bin/bash
exec "$T/rank" $(seq -f "$call+%g sleep1" 300 | xargs)
END
chmod +x program
build_rank; : >log
cluster up --rack-sizes 3,3,3 --plain-store --binary "$T/racked" --restore-wait 30s
KB=1024 "$K" run --dir "$T/k" --spares 2 -- "$T/program" >log 2>&1 &
await holds list "any(c['step'] >= 3 for c in j)"
thin 9 2mbit; began=$SECONDS
moved() { holds status "sum(n['connected'] for n in j['nodes'] if n['up'] and n['hello']['name'] != '$victim') == 7" || ! sleep 1; }
# The next launch waits for the saves that are open.
within 100 grep -q "$victim held up" log && within 110 moved && right "$victim was replaced within $((SECONDS - began)) s"
tell
wrong "$victim keeps its rank beside two healthy spares"
