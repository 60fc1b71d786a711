#!/bin/bash
# An export from the middle of a VeloC round has the round before inside it. One file of the copy was cut short on its way.
# `kedge import --force` into a job that stands at version 30 is refused with status 2: "copy the export again".
# Wrong: it has already committed the earlier checkpoint, and does not say so. The job's next run is offered version 10 of the export.
# Right (promise 4): an import that is refused for its input changes nothing. With CONTROL=1 the export is from a round's end, and is cut in the same way.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
: >veloc.cfg
cluster up --nodes 2 --racks 2 --plain-store
more=save:ocean:20; control && more=
job save:ocean:10 save:ice:10 $more drain && op export ../export || no_setup "no export"
cluster down
truncate -s 1 ../export/rank1/regions/ice:0 || no_setup "no such file"

export C=$T/other; S=$C/store
cluster up --nodes 2 --racks 2 --plain-store
job save:ocean:30 save:ice:30 drain || no_setup "the other job"
! on "$K" import --force ../export || no_setup "the cut file is imported"
op list
job offered:ocean:30 offered:ice:30 >../second && right "the job is still at version 30"
wrong "after the refused import, $(grep -m1 offered ../second), and not 30"
