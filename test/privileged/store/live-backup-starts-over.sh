#!/bin/bash
# The store of a running job is backed up by a tool that lists the files first and then copies them, here `find` and `tar -T`. The job goes on meanwhile,
# so the checkpoints and log entries that were listed are gone when their turn comes. The backup gets the `job` mark, and entry 1 of the log, which never goes.
# The operator checks it with `kedge verify`. Later the store and the nodes are lost, and the operator puts the backup back and runs `kedge recover`.
# Wrong: `verify` and `recover` both exit with 0, and the job starts over from step 0, though the store's `job` mark says that it has saved.
# Right (promise 4): the job does not start over.
# With CONTROL=1 the job stands still during the backup.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" 9000 durable 9010 durable && op drain --wait || no_setup "$(cat first)"
(cd "$S" && find . | sort) >files
control || play first "n0 n1" 9020 durable 9030 durable 9040 durable 9050 durable 9060 durable 9070 durable 9080 durable || no_setup "$(cat first)"
control || await test ! -e "$S/$(grep '^./log/0' files | tail -n 1)"
tar -C "$S" --no-recursion --ignore-failed-read -T files -cf backup.tar 2>/dev/null
mkdir backup && tar -C backup -xf backup.tar || no_setup "no backup"
S=$T/backup op verify --store-only; verified=$?
stop n0 n1; rm -r "$S" n0 n1; mv backup "$S"; ls "$S" "$S/log"
op recover; recovered=$?
agent m0 r0 two --nodes 2 --restore-wait 5s; agent m1 r1 two --nodes 2 --restore-wait 5s
refused() { ! kill -0 "${pid[m0]}" 2>/dev/null || grep -qs 'kedge recover' m0.log; }
decided() { refused || are_up 2; }
within 90 decided || no_setup "the agents neither start nor refuse"
refused && right "the agents refuse: $(tail -n 1 m0.log)"
play again "m0 m1" +10; cat again
[ "$(restored again)" = 0 ] && wrong "verify gave $verified and recover gave $recovered, and the job, which was past step 9000, has started over from step 0"
right "$(head -n 1 again)"
