#!/bin/bash
# A campaign restores and saves under a launcher. From the same shell, a script with no restore and no launcher is then run four times, and saves once each time.
# Wrong: each later run pushes out the results of those before it. Right (promise 12): each is refused or kept, and so is the campaign.
# With CONTROL=1 the campaign has no launcher.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
via="mpirun -n 1"; control && via=
echo "set -e; at=\$($via kedge files restore d); mkdir -p d; for day in 30 60; do echo \$day >d/restart; at=\$($via kedge files save --after \$at --durable d); done; :" >campaign.sh
echo 'set -e; echo "result of $1" >d/restart; kedge files save --durable d; :' >once.sh
on sh -ec 'sh campaign.sh; for x in A B C D; do sh once.sh $x || touch refused.$x; done; :' </dev/null || no_setup "a script failed"
on kedge list
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ { print $1 }'); do on kedge export "$id" "export.$id" >/dev/null || no_setup "cannot export"; done
grep -rqsx 60 export.* || wrong "nothing keeps the campaign"
for x in A B C D; do [ -e refused.$x ] || grep -rqs "result of $x" export.* || wrong "nothing keeps the result of $x"; done
right "every launch's work is kept"
