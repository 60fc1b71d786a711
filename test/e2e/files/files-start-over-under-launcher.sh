#!/bin/bash
# Outside `kedge run` and Slurm, a script restores and saves three rounds, each command under a launcher of its own and with no --step.
# It is started again without its restore, and begins at day 0. Right (promise 12): day 9000 is kept. CONTROL=1 has no launcher.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
launcher="timeout 60"; control && launcher=
rounds='for day; do mkdir -p d; echo "day $day" >d/restart; at=$('"$launcher"' kedge files save --after "${at:-0}" --durable d) || exit; done'
on sh -c "at=\$($launcher kedge files restore d); $rounds" - 8940 8970 9000 || no_setup "the first script failed"
on sh -c "$rounds" - 0 30 60 90 || right "the second script was refused"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ && /pinned/ { print $1 }'); do on kedge export "$id" "export.$id" || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is pinned"
wrong "nothing keeps day 9000"
