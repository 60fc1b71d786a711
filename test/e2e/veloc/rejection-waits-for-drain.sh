#!/bin/bash
# A VeloC program (SCR shares the code) rejects its newest checkpoint, which is still draining, and takes the one before, which is durable.
# The restart call then blocks until the REJECTED checkpoint has drained: 800 s here, and a whole drain (2,000 s) in a large job.
# Right: the restart ends while that checkpoint is not yet durable.
# CONTROL=1 makes the rejected checkpoint small, so that it has drained.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_coupled.c
cluster up --nodes 2 --racks 2 -- --drain-rate 20KB/s
for one in ice:40 ocean:40; do
  job one ${one/:/ } >$T/said && on kedge drain --wait >/dev/null || { cat $T/said; exit 2; }
done
job one ocean 50 $([ -n "$CONTROL" ] || echo big) >$T/said || { cat $T/said; exit 2; }
rejected=$(ask list "j[-1]['id']") || no_setup "no list"
KEDGE_PAST_DURABLE=1 job reject >$T/said
grep 'ocean 40 and ice 40' $T/said || wrong "the restart did not end: $(cat $T/said)"
control || holds list "not any(c['id'] == $rejected and c['state'] == 'durable' for c in j)" || wrong "the restart waited for the drain: $(op list)"
