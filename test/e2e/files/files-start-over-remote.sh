#!/bin/bash
# Without `kedge run`, a script restores and saves three rounds with no --step. A daemon starts each command, as sshd does, so the script is not above it.
# It is started again without its restore, and begins at day 0. Right (promise 12): day 9000 is kept. With CONTROL=1 the script runs the commands itself.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
mkfifo asked answered
on sh -c 'while read -r command <asked && [ -n "$command" ]; do timeout 110 $command >printed; echo $? >answered; done' &
launcher='launch() { echo "$*" >asked; status=$(cat answered); cat printed; return "$status"; }'; control && launcher='launch() { "$@"; }'
rounds='for day; do mkdir -p d; echo "day $day" >d/restart; at=$(launch kedge files save --after "${at:-0}" --durable d) || exit; done'
on sh -c "$launcher; at=\$(launch kedge files restore d); $rounds" - 8940 8970 9000; first=$?
on sh -c "$launcher; $rounds" - 0 30 60 90; second=$?
timeout 110 sh -c 'echo >asked'
[ $first = 0 ] || no_setup "the first script failed"
[ $second = 0 ] || right "the second script was refused"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ && /pinned/ { print $1 }'); do on kedge export "$id" "export.$id" || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is pinned"
wrong "nothing keeps day 9000"
