#!/bin/bash
# A script restores and saves up to day 9000, and then starts another script, which has no restore and begins at day 0 in the same directory.
# Any save below the first script now counts as part of its launch, so day 9000 is deleted with no pin. Before, the new parent process earned a pin.
# Right (promise 12): day 9000 is kept. With CONTROL=1 the second script is started after the first has ended.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
echo 'for day; do mkdir -p d; echo "day $day" >d/restart; at=$(kedge files save --after "${at:-0}" --durable d) || exit; done' >rounds.sh
again="sh rounds.sh 0 30 60 90"; later=true
control && later=$again && again=true
on sh -c "at=\$(kedge files restore d); . ./rounds.sh; touch ready; $again && true" - 8940 8970 9000 && on sh -c "$later"
status=$?
[ -e ready ] || no_setup "the first script failed"
[ $status = 0 ] || right "the second script was refused"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ && /pinned/ { print $1 }'); do on kedge export "$id" "export.$id" || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is pinned"
wrong "nothing keeps day 9000"
