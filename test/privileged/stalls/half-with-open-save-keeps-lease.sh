#!/bin/bash
# Eight nodes in four racks, each with a working node and a spare. They are split in halves, and both reach the store. `kedge run` is in the half without
# the leader, which has room for the whole job. The ranks begin one more checkpoint, and then die of the cut.
# Wrong: the open checkpoint makes the leader's half count as working, so it keeps the lease. `kedge run` finds no leader, and launches nothing.
# Right: the job resumes within 75 s. It takes about 20 s if no checkpoint was begun.
# With CONTROL=1 none is begun.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
need racks
export KB=64
for i in {0..7}; do K=$T/racked agent "n$i" "rack$((i % 4))" A --nodes 8 --restore-wait 5s; done; up 8
call=c20; ! control || call=sleep0
cat >model <<END
#!/bin/bash
[ ! -e "$T/cut" ] || exec "$T/rank" 30
"$T/rank" 10 durable "await$T/cut" $call "await$T/never" &
until [ -e "$T/die" ]; do sleep 0.1; done
kill -9 \$!; exit 1
END
chmod +x model
setpriv --regid 7010 --clear-groups "$K" run --store "$S" --spares 4 -- ./model >log 2>&1 & # it is wired like a rack 9
await said log "durable step 10"; await leader_is_idle
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 5"
# The leader's rack comes first, and then the one with the most votes.
read -r a b c d < <(ask status "*sorted(range(4), key=lambda r: -sum(9 * (n['hello']['name'] == j['leader']) + bool(n.get('voter')) for n in j['nodes'][r::4]))")
for near in "$a" "$b"; do for far in "$c" "$d" 9; do part "$near" "$far"; done; done
touch cut; up 4; touch die; began=$SECONDS
within 75 said log "saved step 30" && right "the job saved again after $((SECONDS - began)) s"
tell
wrong "half of the nodes are well, but the job has not resumed on them in 75 s"
