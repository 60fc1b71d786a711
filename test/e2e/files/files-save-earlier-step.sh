#!/bin/bash
# The job script of files.md: `kedge files restore`, the model, `kedge files save --step N`. Step 9000 is durable.
# In the next allocation the model's restart switch is off, so it starts at day 0, and the script saves --step 30, 60 and 90.
# They are accepted with no KEDGE_REPLACE, and push step 9000 out.
# Right (promise 12: "no checkpoint may be of an earlier step than the last that the run restored or saved"): they are refused, and a later step is still accepted.
# CONTROL=1 lets the model go on: it saves steps 9030, 9060 and 9090.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
mkdir restart
at=0; echo 9000 >restart/day; at=$(on kedge files save --after "$at" --durable --step 9000 restart) || exit 2
at=$(on kedge files restore --delete restart) || exit 2
day=0; [ -z "$CONTROL" ] || day=$(cat restart/day)
for _ in 1 2 3; do
  echo $((day += 30)) >restart/day
  at=$(on kedge files save --after "$at" --durable --step $day restart) || break
done
sleep 2
steps=$(on kedge list --json | python3 -c "import json,sys; print(*(c['step'] for c in json.load(sys.stdin)))")
echo "step 9000 was durable; the kept steps are now $steps"
[ "${steps##* }" -ge 9000 ] || exit 1
at=$(on kedge files restore --delete restart) && at=$(on kedge files save --after "$at" --durable --step 9100 restart) || { echo "a later step cannot be saved"; exit 1; }
