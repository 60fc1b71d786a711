#!/bin/bash
# With SCR's default settings, a program routes its state and an input during its restart, which the manual allows. The input is there, and can be read.
# Its route fails without a word whenever Kedge holds the checkpoint. The program takes that for a missing input, and goes on with its default. With FORM=abort it exits.
# Wrong: it ends with 0 and a wrong result, or never restarts. Right (veloc-scr.md): it gets the input's path. CONTROL=1 sets SCR_CACHE_BYPASS=1.
. "$(dirname "$0")/../../lib/lib.sh" local
build scr_input.c
cluster up --nodes 2 --racks 2 --plain-store
control && export SCR_CACHE_BYPASS=1
mkdir -p run/input && cd run && echo 3 >input/rate || exit 2
[ "$(ranks 1 ../model)" = "sum 6" ] || no_setup "the first run failed"
said=$(ranks 1 ../model); status=$?
[ "$said" = "sum 12" ] && right "it read its input"
wrong "status $status, and it said: $said"
