#!/bin/bash
# A VELOC_Init_single program routes a new file at each version, and is killed after version 3. It is then taken up from `persistent` with
# an empty store. Version 3 is not noted as saved, and the older ones are not tried, so it cannot restart. With 0.3.0 it could.
# Right: it restarts from version 2 or 3. CONTROL=1 lets it finish.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_single.c
export VELOC_PERSISTENT=persistent
end=(die); control && end=()
cluster up --nodes 2 --racks 2
ranks 1 "$T/model" 3 "${end[@]}" >log 2>&1
[ -e state3 ] || no_setup "$(cat log)"
cluster down; rm -rf "$T/k"; cluster up --nodes 2 --racks 2
ranks 1 "$T/model" 1 2>&1 | tee log
grep -q '^step \([23]\) from version \1' log || wrong "it did not restart"
right "it restarted"
