#!/bin/bash
# Step 10 is durable, and step 30 is saved on running agents. `kedge export DIR` runs on a host that has the store and cannot reach the
# compute nodes, as a login node may. With HOW=path it can reach them, and has the store mounted at another path.
# Wrong: it writes step 10 and exits with 0, with no word that the job runs and may have newer work.
# Right (`kedge export --help`: "by default the newest"; "a checkpoint that is only saved is drained first"): step 30, an error, or a remark.
# With CONTROL=1 it runs on a node of the job.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; up 2; }
start A
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; start B --drain-rate 100KB/s
play second "n0 n1" 20 30 || no_setup "$(cat second)"
if control; then :
elif [ "$HOW" = path ]; then
  at_exit 'umount -l "$T/other"'
  mkdir other && mount --bind "$S" other && S=$T/other || no_setup "no mount"
else
  as=(unshare --net)
fi
op export exported >said 2>&1 || right "$(cat said)"
grep -qE 'step 30|later|newer|older|running' said && right "$(cat said)"
wrong "step 30 is saved, and the export says only: $(cat said)"
