#!/bin/bash
# The directory that --ensemble names, in a scratch space that is open to all, was made first by another user.
# That user's entries in its log give the member two hosts that are not among its --hosts.
# Wrong: Kedge accepts the directory and believes the entries. It hands those names to --shell, and runs the owner's job there.
# Right (promise 10): the directory is refused, or the job stays on its own hosts. With CONTROL=1 there are no such entries.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
mkdir -m 1777 scratch
. "$HERE/users.sh"
unset KEDGE_AGENT_DIR KEDGE_SOCKET
member() { run --ensemble "$1" --hosts a1,a2 --member-nodes 2 --shell "$K local shell --dir $T/job/hosts" -- ../rank "${@:2}"; }
member first 1 || no_setup "$(cat "$T/log")"
# The log's name is a hash of the hosts.
entries=$T/scratch/all/allocations/$(ls first/allocations)
"${as_other[@]}" sh -c 'umask 0; mkdir -p "$0"' "$entries"
add() { echo "$2" | "${as_other[@]}" tee "$entries/00000$1" >/dev/null; }
if ! control; then
  add 2 '{"kind":"join","store":"x","terms":{"hosts":["elsewhere1","elsewhere2"]}}'
  add 3 '{"kind":"survey","store":"x","domains":{"elsewhere1":"r1","elsewhere2":"r2"}}'
fi
member "$T/scratch/all" 2; status=$?
cat "$T/log"
[ -e hosts/elsewhere1 ] || right "status $status, and no other host was used"
wrong "status $status; with --hosts a1,a2, $(grep -o 'launch 1: .*' "$T/log" | tail -n 1)"
