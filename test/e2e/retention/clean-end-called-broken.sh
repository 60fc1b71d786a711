#!/bin/bash
# A job makes its last checkpoint durable, closes and exits with 0, just as the leader's node, which holds none of its ranks, dies.
# `kedge status` then says for good that the job has failed and stands still.
# Right: it says that the job has ended, as it does if the leader dies a moment later.
# CONTROL=1: the leader dies 2 s after the job has ended.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1; cluster up --nodes 5 --racks 5
leader=$(on kedge status | sed -n '1s/.*leader //p'); at=$(( (${leader#node} + 1) % 5 ))
KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 "$K" local exec --dir "$T/k" --rotate $at -- ./rank 1 durable sleep1 touchready awaitgo >log 2>&1 & job=$!
within 120 eval '[ -e ready ]' || no_setup "$(tail -1 log)"
if [ -n "$CONTROL" ]; then touch go; wait $job; rc=$?; sleep 2; cluster kill $leader; else cluster freeze $leader; touch go; wait $job; rc=$?; cluster kill $leader; fi
[ $rc = 0 ] || no_setup "the job failed"
sleep 10; cluster start $leader; sleep 10; on kedge status > status; cut -c1-200 status
state=$(on kedge status --json | /usr/bin/python3 -c "import json, sys; s = json.load(sys.stdin); print(s['summary']['level'], s['summary']['state'], 'failed' if s['run'] and s['run']['failed'] else 'whole', s['totals']['failures'])")
[ -n "$state" ] && on kedge status >/dev/null || wrong "with every node back, status gives no answer"
[[ $state = *critical* || $state = *failed* || $state = *broken* ]] && wrong "20 s after the job closed and exited with 0, and with every node back, status says: $state; $(grep ^Run status | xargs)"
right "status says: $state"
