#!/bin/bash
# Two members of an ensemble run in directories side by side. Each is in a container that binds its own store at the same path. One loses a node, and goes on.
# Wrong: the claim is named for the store's path, and now lies above both directories. The other member, which is healthy, takes it for its own successor's,
# and is held for good. Right: both finish. With CONTROL=1 the stores are bound at different paths.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build paused-appender.c
mkdir -p "$G"/h{5,6,7,8} {a,b}/store ../bound ../bound-b
new_store a/store; new_store b/store
# member NAME PATH HOSTS
member() {
  cd "$1" && exec unshare -m sh -c 'mount --bind store "$0" && exec "$@"' "$2" timeout -k 10 240 \
    "$K" run --store "$2" --hosts "$3" --spares 2 --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" 12 go-on >log 2>&1 </dev/null
}
member a "$T/bound" h1,h2,h3,h4 & a=$!
member b "$T/bound${CONTROL:+-b}" h5,h6,h7,h8 & b=$!
for name in a b; do within 120 grep -qsx 12 $name/history || no_setup "$(cat $name/log)"; done
echo FROZEN >"$G/h2/freezer.state"
within 120 grep -q 'launch 2' a/log && touch a/go-on && wait $a || no_setup "$(cat a/log)"
touch b/go-on
within 120 test -e b/go-on.written && wait $b && right "both members finished"
cat b/log
kill $b
wrong "the member that lost no node is held at step $(tail -1 b/history)"
