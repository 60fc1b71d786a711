#!/bin/bash
# Outside `kedge run` and Slurm, a script saves three rounds with `kedge files save` and no --step. It is started again, restores nothing, and begins at day 0.
# Right (promise 12): the first script's last round is kept, and a script that goes on causes no pin. CONTROL=1: the second script restores and goes on.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
rounds='for day; do mkdir -p d; echo "day $day" >d/restart; at=$(kedge files save --after "${at:-0}" --durable d) || exit; done'
on sh -c "$rounds" - 8940 8970 9000 || no_setup "the first script failed"
on kedge list | grep pinned && wrong "a script that went on has caused a pin"
if control; then
  on sh -c "at=\$(kedge files restore d); $rounds" - 9030 9060 9090 || wrong "a script that restored was refused"
  on kedge list | grep pinned && wrong "a script that restored has caused a pin"
  right "nothing is pinned"
fi
on sh -c "$rounds" - 0 30 60 90 || right "the second script was refused"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ && /pinned/ { print $1 }'); do on kedge export "$id" "export.$id" || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is pinned"
wrong "nothing keeps day 9000: $(on kedge list)"
