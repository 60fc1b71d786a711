#!/bin/bash
# A watched job runs in a directory that was entered through a link. Its store is "$PWD/run.0", which the pattern 'run.{step}/*' matches by mistake.
# Wrong: that is no longer refused. The store's own files are taken for a set of restart files.
# Right: the pattern is refused, as by release 0.5.0. With CONTROL=1 the directory is entered by its real name.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir real; ln -s real scratch
cd "$(control && echo real || echo scratch)" || no_setup "no directory"
S=$PWD/run.0; new_store
timeout -k 5 100 "$K" run --store "$S" --agent "--dir $T/disk" --watch 'run.{step}/*' --start-from none --check 'true "$@"' --prune -- \
  sh -c 'for i in 1 2 3; do mkdir run.$i; echo state >run.$i/state; done' </dev/null >"$T/log" 2>&1
status=$?
cat "$T/log"; ls . "$S"
grep -q 'matches the store' "$T/log" && right "it was refused"
grep -q 'label 0 for its input' "$T/log" || no_setup "the store was not taken for a set"
wrong "status $status, and the store was taken for the job's input"
