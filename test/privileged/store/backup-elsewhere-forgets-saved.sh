#!/bin/bash
# A backup has step 10. A later allocation saves step 30 on the nodes. The store's file system is then lost, and the site restores the backup
# under another path. The job starts there, on the same nodes.
# Wrong: the job resumes from step 10 with no remark, though the original is gone and every node has step 30 whole.
# Right (promise 4): the agents refuse to start, as after any other move, or the restore fails until the operator has chosen.
# With CONTROL=1 the backup is put back at the old path.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir run; export S=$T/run/store
start() { for n in 0 1 2; do agent n$n r$n "$@" --nodes 3; done; }
start A; up 3
play first "n0 n1 n2" 10 durable || no_setup "$(cat first)"
stop n0 n1 n2
cp -a run backup; start B --drain-rate 1KB/s; up 3
play second "n0 n1 n2" 20 30 || no_setup "$(cat second)"
[ "$(steps saved)" = "20 30" ] || no_setup "$(op list)"
stop n0 n1 n2
rm -r run; if control; then mv backup run; else S=$T/backup/store; fi
op recover || no_setup "no recover"
start C
settled() { [ -z "$(jobs -rp)" ] || are_up 3; }
await settled
[ -n "$(jobs -rp)" ] || right "the agents refuse to start: $(tail -n 1 n0.log)"
play third "n0 n1 n2" || right "the restore is refused: $(cat third)"
op status
[ "$(restored third)" = 30 ] || wrong "the job resumed from step $(restored third), though step 30 is saved and all its nodes are up"
right "the job resumed from step 30"
