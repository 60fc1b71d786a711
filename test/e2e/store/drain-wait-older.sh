#!/bin/bash
# A job ends with step 200 saved, and not yet in the store. The two nodes that hold it are down for a while.
# `kedge drain --wait` gives them up after the restore wait, answers with step 100, and exits with 0. It says nothing of step 200,
# so a batch script that ends with it gives the nodes away. (`kedge clean` and `kedge run` fail in the same state.)
# Right (`kedge drain --help`: "Copy the newest checkpoint to the store", "return only when it is durable"): it fails by itself and names step 200,
# unless the store has that step. A warning with exit 0, or a wait without end, is wrong.
# CONTROL=1: only one of the two nodes is down.
. "$(dirname "$0")/../../lib/lib.sh" local
C=$T S=$T/store
build steps.c steps
cluster up --nodes 6 --racks 6 --store-rate 1MB/s
STATE_MB=10 KEDGE_RUN=one KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/steps 100 durable noise 200 saved sleep1 || no_setup
id=$(id_of 200)
holders=$(cd $T; find node? -name '*.bundle' -size +9M | cut -d/ -f1 | sort -u)
[ -z "$CONTROL" ] || holders=node0
cluster kill $holders
timeout 110 $K local exec --dir $T -- $K drain --wait >$T/said 2>&1; rc=$?; on kedge list
echo "kedge drain --wait exited with $rc: $(cat $T/said)"
if [ $rc = 0 ]; then on kedge list --json | python3 -c "import json,sys; sys.exit(not any(c['step'] == 200 and c['state'] == 'durable' for c in json.load(sys.stdin)))"
else [ -z "$CONTROL" ] && [ $rc -lt 124 ] && ! grep -q '^panic' $T/said && grep -qE "step 200|$id" $T/said; fi
