#!/bin/bash
# A job runs in a directory that has a quota of its own, with room to spare. The user can also write the project's directory above it, whose quota is used up.
# The job needs nothing there. A node is lost, and a spare takes over.
# Wrong: the claim must go in the highest directory, so every restore fails with "Disk quota exceeded", and the job is given up.
# Right (P0, R3): the job goes on. With CONTROL=1 no node is lost.
# Needs: libfuse3-dev fuse3 pkg-config
HERE=$(cd "$(dirname "$0")" && pwd); . "$HERE/../leads/hosts.sh"
cc -o ../model "$HERE/paused-appender.c" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || nope "cc"
read -ra fuse < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$T/quotafs" "$HERE/quotafs.c" "${fuse[@]}" || nope "libfuse3-dev"
mkdir "$T/project" run
(cd "$T" && exec ./quotafs job project 2>/dev/null) & fs=$!
trap 'cd /; umount -l "$T/project"; kill $fs; cleanup' EXIT
within 20 mountpoint -q "$T/project" && cd "$T/project/run" || nope "FUSE"
run -- "$T/model" 12 "$T/go-on" >"$T/log" 2>&1 </dev/null & job=$!
within 60 grep -qsx 12 history || nope "$(cat "$T/log")"
[ -n "$CONTROL" ] || { echo FROZEN >"$G/h2/freezer.state"; within 60 grep -q 'launch 2' "$T/log"; } || nope "$(cat "$T/log")"
touch "$T/go-on"
wait $job; rc=$?; cat "$T/log"
[ $rc = 124 ] && nope "timed out"
[ "$rc $(xargs <history)" = "0 $(seq 20 | xargs)" ] && right "the job went on"
wrong "the job ended with $rc"
