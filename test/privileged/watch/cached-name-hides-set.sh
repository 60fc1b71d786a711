#!/bin/bash
# A watched job's sets are on MooseFS, and the client of its second node remembers names. The rank there crashes in set 3, which the first node moves aside.
# Wrong: the next launch writes its set 3 by the remembered name, and so into kedge-aside-*. That set, the job's last, is not saved.
# Right (promise 14): the job ends with 0, and set 3 is durable and in its place. CONTROL=1 remembers no names.
# Needs: moosefs-master moosefs-chunkserver moosefs-client fuse3 iproute2
. "$(dirname "$0")/../../lib/lib.sh" netfs run
unset KEDGE_SOCKET
CACHE=600
. "$HERE/../outputs/cached-name.sh.inc"
cat >"$T/shell" <<'M'
export KEDGE_AGENT_DIR=$T/$1 KEDGE_AGENT_SOCKET=$T/$1.sock KEDGE_AGENT_DOMAIN=$1
exec unshare --mount sh -c 'mount --bind "$T/mounts/of/$0" "$T/shared" && exec sh -c "$1"' "$1" "$2"
M
cat >"$T/model.sh" <<'M'
[ $KEDGE_RANK = 1 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 3); do echo "$step $KEDGE_LAUNCH" >r.$step; done
[ $KEDGE_LAUNCH != 1 ] || { : >r.4; sh "$T/await" 2; exit 1; }
M
run_flags=(--store "$S" --hosts "node0,node1" --shell "sh $T/shell" --agent "--listen 127.0.0.1:0")
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' -- sh -e "$T/model.sh" >"$T/log" 2>&1; status=$?; cat "$T/log"
grep -q 'resumed from.*step 2' "$T/log" || no_setup "the job did not resume from set 2"
[[ "$status $(cat r.3) $(steps durable)" == "0 3 2 "*3 ]] && right "the last set is saved"
wrong "status $status, the durable steps are $(steps durable), and the set aside has: $(cat kedge-aside-*/r.3)"
