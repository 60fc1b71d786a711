#!/bin/bash
# Outside `kedge run` and Slurm, the manual's loop restores once and saves six rounds. Each save runs under a launcher of its own, as it must for several ranks.
# Wrong: each save counts as a new launch that did not restore, and pins the checkpoint before it, so the store grows without end.
# Right (files.md, "Saving between runs"): a script that restored causes no pin, as with release 0.3.0. CONTROL=1 has no launcher.
. "$(dirname "$0")/../../lib/lib.sh" local
unset SLURM_JOB_ID
cluster up --nodes 2 --racks 2
launcher="timeout 60"; control && launcher=
on sh -c "at=\$($launcher kedge files restore --delete d)"'; for day in 30 60 90 120 150 180; do mkdir -p d; echo "day $day" >d/restart; at=$('"$launcher"' kedge files save --after "$at" --durable d) || exit; done' || no_setup "the script failed"
on kedge list >list || no_setup "cannot list"
grep -q pinned list && wrong "a script that restored and went on has $(grep -c pinned list) pins: $(cat list)"
right "nothing is pinned"
