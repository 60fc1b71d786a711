#!/bin/bash
# A job script starts its program by hand, on other nodes, and has the program's output open too. A node is lost, and the script starts it again.
# Wrong: the restore puts a copy in the file's place, so the script's last line goes to a deleted file.
# Right: a refusal before the first step, or each step once, and then the line. With CONTROL=1 the script opens the file only for that line.
. "$(dirname "$0")/../../lib/lib.sh" local
build paused-appender.c
cluster up --nodes 4 --racks 4
control || exec 5>>history
# As on another machine, the ranks cannot see the script's processes.
KEDGE_NODES=node0 on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=first unshare --pid --fork --mount-proc ./model 12 first >old 2>&1 5>&- &
await grep -qs -e '^12$' -e 'anew for each line' history old
grep -q 'anew for each line' old && right "refused"
cluster freeze node0
touch second
KEDGE_NODES=node1 on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=second unshare --pid --fork --mount-proc ./model 17 second >new 2>&1 5>&- ||
  no_setup "the second run failed: $(cat new)"
control && exec 5>>history
echo end >&5
steps=$(xargs < history)
touch first; cluster thaw node0 # so that the old rank ends
[ "$steps" = "$(seq 20 | xargs) end" ] && right "the script's line follows the steps"
wrong "the output has $steps"
