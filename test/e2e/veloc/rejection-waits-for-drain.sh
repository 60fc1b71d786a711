#!/bin/bash
# A VeloC program (SCR shares the code) rejects its newest checkpoint, which is still draining, and takes the one before, which is durable.
# The restart call then blocks until the REJECTED checkpoint has drained: 160 s here, and a whole drain (2,000 s) in a large job.
# Right: the restart takes about as long as any other; this script allows 80 s.
# CONTROL=1 makes the rejected checkpoint small, so that it has drained.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_coupled.c
cluster up --nodes 2 --racks 2 -- --drain-rate 100KB/s
for one in ice:40 ocean:40; do
  job one ${one/:/ } >$T/said && on kedge drain --wait >/dev/null || { cat $T/said; exit 2; }
done
job one ocean 50 $([ -n "$CONTROL" ] || echo big) >$T/said || { cat $T/said; exit 2; }
(sleep 5; on kedge status | grep -E '^(OK|WARN|CRIT|Durable|Drain)') &
began=$SECONDS
KEDGE_PAST_DURABLE=1 job reject >$T/said; took=$((SECONDS - began))
wait; cat $T/said
echo "the restart took $took s: $(grep ^restarted $T/said || echo 'it did not end')"
grep -q 'ocean 40 and ice 40' $T/said && [ $took -le 80 ]
