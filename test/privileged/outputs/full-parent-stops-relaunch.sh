#!/bin/bash
# A job runs in a directory that has a quota of its own, with room to spare. The user can also write the project's directory above it, whose quota is used up.
# The job needs nothing there. A node is lost, and a spare takes over.
# Wrong: the claim must go in the highest directory, so every restore fails with "Disk quota exceeded", and the job is given up.
# Right: the job goes on. With CONTROL=1 no node is lost.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
build paused-appender.c
build quotafs.c quotafs
mkdir "$T/project" run
(cd "$T" && exec ./quotafs job project 2>/dev/null) & fs=$!
at_exit 'umount -l "$T/project"'
within 120 mountpoint -q "$T/project" && cd "$T/project/run" || no_setup "FUSE"
run -- "$T/model" 12 "$T/go-on" >"$T/log" 2>&1 </dev/null & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat "$T/log")"
[ -n "$CONTROL" ] || { echo FROZEN >"$G/h2/freezer.state"; within 120 grep -q 'launch 2' "$T/log"; } || no_setup "$(cat "$T/log")"
touch "$T/go-on"
wait $job; rc=$?; cat "$T/log"
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs <history)" = "0 $(seq 20 | xargs)" ] && right "the job went on"
wrong "the job ended with $rc"
