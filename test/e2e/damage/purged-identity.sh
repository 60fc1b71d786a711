#!/bin/bash
# Step 1 is durable, and step 2 is saved on the nodes' disks when the allocation ends. Before the next allocation, a purge
# takes credentials.pem and identity.pem from the store. The same nodes, with the same disks, then resume from step 1, and
# neither kedge run nor kedge status says anything of step 2.
# Right (promises 1 and 4): step 2 is restored, or the agents refuse to start and name identity.pem.
# CONTROL=1: only credentials.pem is purged.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
rank() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KB=16384 timeout 110 "$K" local exec --dir "$T/k" -- ./rank "${@:2}"; }
up() { cluster up --nodes 3 --racks 3 --plain-store "$@"; }
up; rank a 1 durable || no_setup "the first run failed"; cluster down
up -- --drain-rate 100kB/s; rank b 2 saved || no_setup "the second run failed"; cluster down
rm k/store/credentials.pem; [ -n "$CONTROL" ] || rm k/store/identity.pem
"$K" local up --dir "$T/k" --nodes 3 --racks 3 --plain-store >up.log 2>&1 || { [ -z "$CONTROL" ] && ! grep -qs '^panic' up.log k/logs/* && tail -qn1 up.log k/logs/* | grep -q 'identity\.pem' && right "refused: $(tail -1 up.log)"; no_setup "$(tail -1 up.log)"; }
KB=16384 timeout 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- ./rank >log 2>&1; rc=$?; cat log
grep -q 'restored step 2' log && right "step 2 was restored"
grep -q 'restored step 1\|restored step 0 ' log || wrong "the agents started, and the job restored nothing; exit $rc: $(tail -1 log)"
wrong "step 2 was reported saved and its copies are on the disks ($(ls -d k/node0/store-* | wc -l) store directories on node0), but the job $(grep -o 'restored .*' log | head -1); exit $rc, status $(on kedge status | awk 'NR == 1 { print $1 }')"
