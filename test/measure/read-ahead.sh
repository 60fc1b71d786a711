#!/bin/bash
# The slowest rank's time in kedge_restore, after a start-up of $SETUP_MS, for $MIB of state on 4 nodes with 2 ranks each.
# All nodes share a link of $MBIT, and the store takes $MB_PER_S, and $MILLISECONDS for each operation. $CASE says where the job resumes:
#   own, spare, rack              in the same allocation: on the same nodes, on one spare, or on two in place of a rack
#   directory, s3                 in a new allocation, from the store
#   hand-over, same-nodes         in a new allocation, from the old nodes or from its own cold disks
# $RANKS is the number of ranks that resume, except on spares, and $AGENT may be --diskless.
# Needs: root, iproute2 libfuse3-dev fuse3 pkg-config, and for s3 conda-forge's minio-server
# shellcheck disable=SC1091,SC2015,SC2086,SC2164 # like the script tests, it has their library; AGENT may be no word
. "$(dirname "$0")/../lib/lib.sh" own-mounts own-network slowfs
mib=${MIB:-512} ranks=${RANKS:-8} setup_ms=${SETUP_MS:-12000}
tc qdisc add dev lo root tbf rate "${MBIT:-800}mbit" burst 1mb latency 20ms || no_setup "the network"
mkdir job; cd job
build read-ahead.c job/model
cat >shell <<END
#!/bin/bash
KEDGE_AGENT_DIR=$T/\$1 KEDGE_AGENT_SOCKET=$T/\$1.sock KEDGE_AGENT_DOMAIN=\$1 KEDGE_AGENT_LISTEN=127.0.0.1:0 exec sh -c "\$2"
END
chmod +x shell; touch restores
has_saved() { [ "$(wc -l <restores)" -ge "$1" ]; }
allocation() { exec "$K" run --store "$S" --shell "$T/job/shell" --agent "$AGENT" --agent-log agents --hosts "$1"1,"$1"2,"$1"3,"$1"4 --ranks "${@:2}" -- ./model "$mib" "$setup_ms" >>"$1.log" 2>&1; }

case ${CASE:?} in
  own | spare | rack)
    "$K" local up --dir "$T/k" --nodes 4 --racks 2 --spares 2 --store-rate "${MB_PER_S:-50}MB/s" $AGENT >/dev/null || no_setup "no cluster"
    "$K" run --dir "$T/k" --spares 2 --ranks 8 -- ./model "$mib" "$setup_ms" >a.log 2>&1 &
    within 120 has_saved 8 || no_setup "$(cat a.log)"
    sleep 8 # for the drain
    case $CASE in
      own) kill %%; wait $!; "$K" run --dir "$T/k" --spares 2 --ranks "$ranks" -- ./model "$mib" "$setup_ms" >b.log 2>&1 & ;;
      spare) "$K" local kill --dir "$T/k" --wipe node3 ;;
      rack) "$K" local kill --dir "$T/k" --wipe rack0 ;;
    esac >/dev/null
    ;;
  *)
    if [ "$CASE" = s3 ]; then need minio; start_minio; else slow_store "${MILLISECONDS:-20}" "${MB_PER_S:-50}"; fi
    new_store
    next=b flags=()
    [ "$CASE" != same-nodes ] || next=a flags=(--same-nodes)
    [ "$CASE" != hand-over ] || flags=(--take-over)
    allocation a 8 "${flags[@]}" &
    within 120 has_saved 8 || no_setup "$(cat a.log)"
    [ "$CASE" = hand-over ] || { op halt >/dev/null; wait $!; }
    allocation $next "$ranks" "${flags[@]}" &
    ;;
esac
within 180 has_saved $((8 + ranks)) || wrong "$(cat ./*.log)"
within 10 grep -qs 'resumed from' a.log b.log
[ -z "${VERBOSE:-}" ] || cat ./*.log agents stops restores
awk -v stop="$([ "$CASE" != hand-over ] || head -1 stops)" '$1 { if ($3 > most) most = $3; if ($4 > last) last = $4 }
  END { printf "%.3f s in the restore; ", most; if (stop) printf "stood still for %.1f s; ", last - stop }' restores
grep -ho 'resumed from.*' ./*.log
