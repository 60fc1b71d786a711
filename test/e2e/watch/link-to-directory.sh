#!/bin/bash
# A program writes each set to a new directory, and then renames a link, `latest`, into place. With `--watch latest`, Kedge saves the
# link's text and none of the files, calls each checkpoint durable, and exits with 0. On new nodes it puts back a link to nothing.
# Right (promise 13; docs/run.md: "A directory that matches stands for all that is in it"): the files come back, or the job is ended with the reason.
# CONTROL=1 has the link name the file in that directory, which Kedge does save.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job elsewhere
cat > model.sh <<'M'
for step in 10 20 30; do
  sleep 1; mkdir set.$step; echo "state $step" > set.$step/state; ln -s set.$step${CONTROL:+/state} new; mv -T new latest
done
M
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch latest --start-from none --check 9 -- "$@"; }
cd job; run sh ../model.sh >../log 2>&1; rc=$?
cat ../log
[ $rc = 124 ] && exit 2
[ $rc = 70 ] && [ -z "$CONTROL" ] && { echo "RIGHT: the job was ended, with status 70"; exit 0; }
[ $rc = 0 ] || { echo "WRONG: the job failed with status $rc: $(tail -1 ../log)"; exit 1; }
cd ../elsewhere; run true >../log2 2>&1
[ "$(cat latest${CONTROL:+} latest/state 2>/dev/null)" = "state 30" ] && { echo "RIGHT: the store gives the state back"; exit 0; }
echo "WRONG: exit 0, but all that the store gives back is $(ls -l | tail -n +2 | grep -o 'latest.*')"; exit 1
