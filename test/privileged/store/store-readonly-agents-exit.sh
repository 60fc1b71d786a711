#!/bin/bash
# The store's file system is remounted read-only, as after an error on its server. The job goes on saving in two racks.
# Then one rack dies, the one with two of the three voters. A new cluster has to wait for the store, but the other
# rack's agents do not wait: they all exit. They are --diskless here, so what was saved is lost with one domain.
# Right (promise 1, and "The store is down" in faults.md): they wait, and once the store is back the restore gives step 200.
# CONTROL=1: the same outage and the same loss, but the store's calls fail because its directory is away.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
C=$T S=$T/store
mend() { if [ -d $T/away ]; then mv $T/away $T/store; elif mountpoint -q $T/store; then umount -l $T/store; fi; }
first_at_exit 'mend'
build steps.c steps
job() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 timeout 100 $K local exec --dir $T -- $T/steps "${@:2}"; }
# A dead agent's PID may be another process's by now. Each name ends in the start time.
agents() { for f in $T/run/pids/node*/server/*; do pid=${f##*/}; awk -v born=${f##*-} '$3 != "Z" && $22 == born' /proc/${pid%%.*}/stat 2>/dev/null; done | wc -l; }
cluster up --nodes 6 --racks 2 --plain-store --diskless
job first 100 durable || no_setup
sleep 1
dies=$(on kedge status --json | python3 -c "
import json,sys,statistics; print(statistics.mode(n['hello']['domain'] for n in json.load(sys.stdin)['nodes'] if n['voter']))") || no_setup
if [ -z "$CONTROL" ]; then mount --bind $T/store $T/store && mount -o remount,bind,ro $T/store; else mv $T/store $T/away; fi || no_setup
job second 200 saved || no_setup
$K local kill --dir $T $dies >/dev/null; sleep 8
left=$(agents); tail -qn1 $T/logs/node[05].log | cut -c1-250
mend; $K local start --dir $T all >/dev/null
job third >$T/after
echo "step 200 was saved, then $dies died; $left of the other 3 agents lived on, and the next run $(cut -c1-140 $T/after)"
[ $left = 3 ] && grep -q "restored step 200" $T/after
