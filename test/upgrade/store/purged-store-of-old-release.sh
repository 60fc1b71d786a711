#!/bin/bash
# OLD is release 0.4, which makes its own store. The job is upgraded, and a purge then takes all but the store's youngest files, the credentials.
# Right (promise 4): the old store needs no `kedge init`, and refuses one. After the purge, the job goes on from the old release's copies.
# CONTROL=1 has no purge.
. "$(dirname "$0")/../../lib/lib.sh" run
rm -r "$S"
P=$OLD build_rank old-rank; build_rank
K=$OLD/bin/kedge run -- ../old-rank 1 2 3 >log 2>&1 || no_setup "$(cat log)"
"$K" init "$S" && wrong "init took the old store for a new one"
cp -a "$S" "$T/copy"
run --store "$T/copy" -- ../rank | grep 'restored step 3' || wrong "the old store was not opened"
if ! control; then
  find "$S" -type f ! -name '*.pem' -delete
  op recover --from "$(dirname "$(grep -la "^$S" "$T"/disk/store-*/store)")" || wrong "recover --from failed"
fi
run --agent "--restore-wait 3s" -- ../rank 4 | grep 'restored step 3' || wrong "the job did not resume"
