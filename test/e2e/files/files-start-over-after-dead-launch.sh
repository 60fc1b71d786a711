#!/bin/bash
# A driver with no job control, as under cron or a batch system, starts a script three times. The first saves day 9000, and the second restores and dies before it saves.
# The third leaves its restore out and begins at day 0. The driver is then taken for the script, since all share its process group, and day 9000 is deleted with no pin.
# Right (promise 12): day 9000 is kept. With CONTROL=1 there is no second launch.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
cat >job.sh <<'M'
[ "$1" = afresh ] || at=$(kedge files restore d) || exit
shift
for day; do mkdir -p d; echo "day $day" >d/restart; at=$(kedge files save --after "${at:-0}" --durable d) || exit; done
M
second="sh job.sh restore"; control && second=true
on sh -c "sh job.sh restore 8940 8970 9000 && $second && touch ready && sh job.sh afresh 0 30 60 90 && true"
status=$?
[ -e ready ] || no_setup "the first launches failed"
[ $status = 0 ] || right "the third launch was refused"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ && /pinned/ { print $1 }'); do on kedge export "$id" "export.$id" || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is pinned"
wrong "nothing keeps day 9000"
