#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# One job runs in a container that binds the user's home directory at its own path, as Apptainer does by default, with its store in there.
# Later the user starts another job on the same node, with no container and a new store elsewhere in the home directory. Nothing is unmounted.
# Wrong: the agent says that the file system "is not mounted", and exits. It does so for every new store under the home directory.
# Right (0.3.0 ran so; install.md: jobs may share a --dir): the agent starts.
# CONTROL=1: the container binds nothing.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
unshare --mount true || nope "no mount namespace"
mkdir "$d/home"; store=$d/home/first
unshare --mount --propagation private bash -c '[ -n "$CONTROL" ] || mount --bind "$0" "$0" || exit; exec "$@"' "$d/home" \
    "$k" agent --store "$store" --name n0 --domain r0 --allocation A --nodes 1 --dir "$d/n0" --socket "$d/n0.sock" --listen 127.0.0.1:0 >"$d/first.log" 2>&1 &
pid[n0]=$!
up 1
run first n0 10 durable || nope "the first run: $(cat "$d/first")"
stop n0
store=$d/home/second
agent n0 r0 B --nodes 1
within 30 grep -qs 'agent started\|not mounted' "$d/n0.log" || nope "$(cat "$d/n0.log")"
cat "$d/n0.log"
grep -q 'agent started' "$d/n0.log" || exit 1
