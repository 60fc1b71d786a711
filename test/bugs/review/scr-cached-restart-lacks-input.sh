#!/bin/bash
# As scr-held-restart-lacks-input, but with SCR_CACHE_BYPASS=0. The route of the input fails, and the program goes on with its default.
# Wrong: it ends with 0 and a wrong result. Right (D1): it gets the input's path. CONTROL=1 leaves the setting out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../libraries/lib.sh"
build mpicc scr_input.c -lscr
cluster up --nodes 2 --racks 2 --plain-store
control || export SCR_CACHE_BYPASS=0
mkdir -p run/input && cd run && echo 3 >input/rate || exit 2
[ "$(ranks 1 ../model)" = "sum 6" ] || broken "the first run failed"
said=$(ranks 1 ../model); status=$?
[ "$said" = "sum 12" ] && right "it read its input"
wrong "status $status, and it said: $said"
