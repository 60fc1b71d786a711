#!/bin/bash
# Step 100 is durable, and step 200 is saved on node0 and its partner. Then node0 dies, and the partner's link for copies goes down, while its
# link to the leader stays up. Step 200 cannot be reached. Every restore takes it anyway, and fails with KEDGE_EUNREACHABLE,
# until its drain ends, though step 100 is in the store.
# Right (promise 4: the newest checkpoint "that is whole and can be reached within --restore-wait"): the job resumes from step 100, or from 200.
# CONTROL=1: the partner dies too.
# Takes about 100 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
C=$T S=$T/store
build steps.c steps
export STATE_MB=20
cluster up --nodes 6 --racks 6 --restore-wait 4s -- --drain-rate 20KB/s # step 200's drain outlasts all of the tries
KEDGE_RUN=one KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/steps 100 durable noise 200 saved sleep1 || no_setup
partner=$(cd $T; find node[1-5] -name '*.bundle' -size +19M | cut -d/ -f1 | sort -u); [ $(wc -w <<<$partner) = 1 ] || no_setup
# A status has the address only once a leader has heard from that node.
has_port() { port=$(on kedge status --json | python3 -c "
import json,sys; print(*[n['hello']['data_address'].split(':')[-1] for n in json.load(sys.stdin)['nodes'] if n['hello']['name'] == '$partner'])") && [ -n "$port" ]; }
await has_port
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport $port drop" || no_setup
$K local kill --dir $T node0 $([ -z "$CONTROL" ] || echo $partner) >/dev/null || no_setup
elsewhere=$((${partner#node} % 5 + 1))
for try in 1 2 3; do
    KEDGE_RUN=again$try KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T --rotate $elsewhere -- $T/steps >$T/after; cat $T/after
    grep -q "restored step" $T/after && break
done
echo "on node$elsewhere, at try $try: $(cut -c1-160 $T/after)"
grep -q "restored step [12]00" $T/after
