#!/bin/bash
# Between two allocations, the site's purge deletes the store's files and leaves its directories. The same node comes back, with its copies.
# Wrong: the job starts from step 0, with no warning.
# Right (promises 4 and 11): the job is refused, even if its script runs `kedge init`, and even if the purge spared the youngest
# files or took the directories too. `kedge recover --from` then lets it go on from the node's copies, and never from nothing.
# CONTROL=1 has no purge.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 1 2 3 >first 2>&1 || no_setup "$(cat first)"
refused() {
  run --node-wait 10s -- ../rank 4 >log 2>&1; cat log
  ! grep -q 'restored step 0' log || wrong "the job began again, with $1"
  grep -q 'kedge recover' log || wrong "with $1, the job was not told the way on"
}
if ! control; then
  find "$S" -type f ! -name '*.pem' ! -name 000000000000 -delete; refused "only the credentials left"
  find "$S" -type f -delete; "$K" init "$S" && wrong "init took a purged store for a new one"
  refused "no file left"
  op recover && wrong "recover called an empty store ready"
  rm -r "$S"; refused "no directory left"
  [ ! -e "$S" ] || wrong "kedge run made the store's directory"
  op recover --from "$T"/disk/store-* || wrong "recover --from failed"
  run --max-failures 1 --agent "--dir $T/other-disk --restore-wait 3s" -- ../rank >log 2>&1; cat log
  ! grep -q 'restored step' log || wrong "a node with no copies began the job again"
fi
run --agent "--restore-wait 3s" -- ../rank 4 >log 2>&1 && grep -q 'restored step 3' log || wrong "the job did not resume: $(cat log)"
