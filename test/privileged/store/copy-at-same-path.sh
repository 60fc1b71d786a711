#!/bin/bash
# A running job's store is copied to the same path on another machine, which has a file system of its own there and can reach the job's nodes.
# A mount namespace stands for that machine. The operator runs `kedge reset --yes` there, on the copy.
# Wrong: the command goes to the real job's leader, which deletes the real store's checkpoints and its pin.
# Right: "A copy of the store counts as a job of its own", so the real store keeps its checkpoints.
# With CONTROL=1 the copy has another path.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p10 20 && op drain --wait || no_setup "$(cat first)"
copied() { rm -rf copy; cp -a "$S" copy; }
await copied
place=$S; control && place=$T/copy
unshare --mount sh -c 'mount --bind "$0" "$1" && "$2" reset --store "$1" --yes' "$T/copy" "$place" "$K"
[ "$(steps durable --store-only)" = "10 20" ] && right "the real store has its checkpoints"
wrong "the real store has lost steps 10 and 20, and the copy still has steps $(S=$T/copy steps durable --store-only)"
