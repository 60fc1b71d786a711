#!/bin/bash
# Under 0.3.0, a VeloC program writes version 20 of three names. Kedge is upgraded, and the program restarts, writes version 30 of two of them, and crashes.
# The old labels do not say what a checkpoint carries, so the one with version 20 of all names is not known as such, and the two new ones push it out.
# Wrong: no kept checkpoint has one version of all names, so the job can never restart. Right (promise 8): that of "air" 20 is kept.
# OLD is release 0.3, installed. With CONTROL=1 the new release writes version 20 too.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
new=$P
control || P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
ranks 2 ./model save:{ocean,ice,air}:10 save:{ocean,ice,air}:20 >log 2>&1 || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
for name in ocean ice; do
  calls+=("save:$name:30" wait drain)
done
ranks 2 ./model restart:{ocean,ice,air} "${calls[@]}" >log 2>&1 || no_setup "$(cat log)"
on "$K" drain --wait >log 2>&1 || no_setup "$(cat log)"
"$K" list --store "$T/k/store" | tee listed
grep -Eq '^[0-9]+ +20 +air' listed && right "version 20 of all names is kept"
wrong "the last version that all names have is deleted"
