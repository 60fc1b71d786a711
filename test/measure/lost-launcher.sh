#!/bin/bash
# Kills the `kedge run` of an idle job on many hosts of this machine, and prints how long its agents stay, and how many bytes they exchange meanwhile.
# It counts all of the loopback's traffic, so it needs a quiet machine.
#
#   test/measure/lost-launcher.sh KEDGE HOSTS
set -eu
kedge=$(realpath "$1") hosts=$2
dir=$(mktemp -d /var/tmp/lost.XXXXXX); trap 'rm -rf "$dir"' EXIT
cd "$dir"; "$kedge" init store >/dev/null
KEDGE_AGENT_MEMORY=16MiB GOMAXPROCS=2 "$kedge" run --store store --hosts "n[1-$hosts]" --shell "$kedge local shell --dir $dir/hosts" --ranks 1 --agent "--diskless --dir=" \
  -- sh -c 'touch began; exec sleep 1000' >log 2>&1 &
agents() { pgrep -cf "^[^ ]*kedge agent --store $dir/" || true; }
sent() { awk '$1 == "lo:" { print $2 }' /proc/net/dev; }
until [[ -e began ]]; do kill -0 $! || { cat log; exit 1; }; sleep 0.2; done
sleep 10
[[ $(agents) == "$hosts" ]] || { kill $!; cat log; exit 1; }
before=$(sent) began=$(date +%s%N)
disown; kill -KILL $!
while [[ $(agents) != 0 ]]; do sleep 0.2; done
echo "$hosts agents left after $((($(date +%s%N) - began) / 1000000)) ms, and sent $((($(sent) - before) / 1000)) kB"
