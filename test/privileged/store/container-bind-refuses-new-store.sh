#!/bin/bash
# One job runs in a container that binds the user's home directory at its own path, as Apptainer does by default, with its store in there.
# Later the user starts another job on the same node, with no container and a new store elsewhere in the home directory. Nothing is unmounted.
# Wrong: the agent says that the file system "is not mounted", and exits. It does so for every new store under the home directory.
# Right (0.3.0 ran so; memory.md: jobs may share a --dir): the agent starts.
# CONTROL=1: the container binds nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents
unshare --mount true || no_setup "no mount namespace"
mkdir "$T/home"; S=$T/home/first; new_store
unshare --mount --propagation private bash -c '[ -n "$CONTROL" ] || mount --bind "$0" "$0" || exit; exec "$@"' "$T/home" \
    "$K" agent --store "$S" --name n0 --domain r0 --allocation A --nodes 1 --dir "$T/n0" --socket "$T/n0.sock" --listen 127.0.0.1:0 >"$T/first.log" 2>&1 &
pid[n0]=$!
up 1
play first n0 10 durable || no_setup "the first run: $(cat "$T/first")"
stop n0
S=$T/home/second
agent n0 r0 B --nodes 1
within 120 grep -qs 'agent started\|not mounted' "$T/n0.log" || no_setup "$(cat "$T/n0.log")"
cat "$T/n0.log"
grep -q 'agent started' "$T/n0.log" || exit 1
