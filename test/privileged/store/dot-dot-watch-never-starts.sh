#!/bin/bash
# A watched program writes its sets to ../out. The user has entered the working directory through a symbolic link.
# Wrong: Kedge writes its note beside the link, in a directory that it makes there, and looks for it beside the real directory. The job gives up.
# Right: the job runs, and its last set is saved. With CONTROL=1 no link is used.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir -p home scratch/run scratch/out; ln -s ../scratch/run home/run
if control; then cd scratch/run; else cd home/run; fi
run --watch '../out/r.{step}' --start-from none --check 6 -- sh -c 'for s in 1 2 3; do echo state >../out/r.$s; done' </dev/null >"$T/log" 2>&1 && right "the job finished"
wrong "status $?: $(tail -n 1 "$T/log")"
