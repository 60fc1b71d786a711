#!/bin/bash
# The job's directory has a link "restart" to a directory on the node's disk, and a script saves through it. On a spare or a new node the
# link leads nowhere yet. Given that path itself, a restore makes the directory and its parents.
# Wrong: given the link, it tries to replace the link, and fails in every launch. So the job cannot resume after a node's death.
# Right: the files are there after the restore. CONTROL=1 names the directory itself.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir -p ../local/restart; ln -s "$T/local/restart" restart
export dir=restart
control && dir=$T/local/restart
run -- bash -ec 'at=$(kedge files restore $dir); echo 30 >restart/state; kedge files save --after $at $dir' ||
  { [ -z "$(steps durable)" ] && right "refused, with nothing saved"; no_setup "the first run"; }
rm -r ../local/restart ../local/.restart.kedge
run --max-failures 2 -- bash -ec 'kedge files restore $dir' 2>&1 | tee ../log
[ "$(cat restart/state)" = 30 ] && right "the directory is back"
wrong "the job cannot resume:$(grep -m1 '^kedge:' ../log | cut -d: -f3-)"
