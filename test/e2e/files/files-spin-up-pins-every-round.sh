#!/bin/bash
# Outside `kedge run` and Slurm, a script calls a helper script that restores and saves the spin-up. It then saves four rounds itself, each command under a launcher.
# The helper is taken for the script. After it, each save takes its own launcher for the script, so every round is pinned, and the store fills.
# Right (promise 8): a job that restored and went on has at most one pin, as before. With CONTROL=1 the helper's commands are in the script itself.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
cat >spin-up.sh <<'M'
at=$(timeout 110 kedge files restore d) || exit
mkdir -p d; echo "day 0" >d/restart
at=$(timeout 110 kedge files save --after "$at" --durable d) || exit
echo "$at"
M
call="sh"; control && call=.
on sh -c 'at=$('"$call"' ./spin-up.sh); for day; do echo "day $day" >d/restart; at=$(timeout 110 kedge files save --after "$at" --durable d) || exit; done' - 30 60 90 120 || no_setup "the script failed"
on kedge list >list || no_setup "cannot list"
pins=$(grep -c '^[0-9].*pinned' list)
[ "$pins" -le 1 ] && right "$pins pins"
wrong "four rounds left $pins pins"
