#!/bin/bash
# The store on a real NFS server, with real clients, each in a kernel of its own. $OPTIONS are the mount's, and $PARTS chooses, in this order, among:
#   doctor `kedge doctor` asks for lookupcache=positive just if the mount lacks it
#   races  two clients create the same names at once, and replace one file
#   job    a job on three hosts and a spare loses a host, then the server loses power, and then all nodes' disks are wiped
#   suite  the store's tests, on one client. `unfinished` fails, since NFS cannot remove a directory in which that client has a file open
# It takes about ten minutes. First, in the directory $DEBS:
#   apt-get download linux-image-VERSION-amd64 nfs-kernel-server nfs-common rpcbind libnfsidmap1 libevent-core-2.1-7 libwrap0
# shellcheck disable=SC1091,SC2015,SC2016,SC2154 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" own-mounts own-network machines
options=${OPTIONS:-vers=4.2,lookupcache=positive} rounds=${ROUNDS:-300}
go -C "$ROOT" test -c -buildvcs=false -o "$T/store.test" ./internal/store || no_setup "no suite"
go -C "$ROOT" build -buildvcs=false -o "$T/racer" ./test/measure/racer || no_setup "no racer"
build rank.c rank
prepare_machines server h1 h2 h3 h4

serve() {
  power_on server; is_up server
  at server sh -ec 'mkdir -p /disk/export /disk/state/v4recovery; mount --bind /disk/state /var/lib/nfs; touch /var/lib/nfs/etab /var/lib/nfs/rmtab
    echo "/disk/export 10.79.0.0/24(rw,sync,no_root_squash,no_subtree_check,fsid=1)" >/etc/exports
    modprobe nfsd; mount -t nfsd nfsd /proc/fs/nfsd; rpcbind; exportfs -r; rpc.mountd; rpc.nfsd -G 10 -L 10 8' || no_setup "no server"
}
mount_on() { is_up "$1"; at "$1" sh -ec "mkdir /shared; mount.nfs server:/disk/export /shared -o nolock,$options" || no_setup "$1 cannot mount"; }
for host in h1 h2 h3 h4; do power_on $host; done
serve
for host in h1 h2 h3 h4; do mount_on $host; done

suite() {
  at h1 sh -c "mkdir /shared/tmp; TMPDIR=/shared/tmp $T/store.test -test.v -test.run '${TESTS:-^TestDirectoryConforms}'" >suite.log 2>&1 || wrong "$(grep -v ^=== suite.log)"
  echo "$(grep -c -e '--- PASS' suite.log) tests of the suite pass"
}

doctor() {
  at h1 sh -c 'kedge init /shared/doctor && kedge doctor --store /shared/doctor --dir /disk/doctor --sample 4MiB' >doctor.log 2>&1
  grep 'store mount' doctor.log || wrong "doctor says nothing of the mount: $(cat doctor.log)"
  if [[ $options == *lookupcache=positive* ]]; then ! grep -q lookupcache=positive doctor.log; else grep -q lookupcache=positive doctor.log; fi || wrong "$(cat doctor.log)"
}

races() {
  at h1 kedge init /shared/races >/dev/null || wrong "no store"
  at h1 "$T/racer" /shared/races h1 "$rounds" >race.h1 & local other=$!
  at h2 "$T/racer" /shared/races h2 "$rounds" >race.h2 && wait $other || wrong "a racer fails"
  cut -d' ' -f2- race.h? | sed -E 's/[0-9]{4}|[A-Z0-9]{26}/N/g' | sort | uniq -c
  ! grep -q FAILED race.h? || wrong "a client has a false view of the store"
  [ "$(grep -h 'create won' race.h? | cut -d' ' -f1 | sort -n)" = "$(seq 0 $((rounds - 1)))" ] || wrong "a name does not have just one winner"
}

# The job's rank checks each byte that it restores.
on_store() { at h1 kedge "$1" --store /shared/job "${@:2}"; }
highest() {
  if [ "$1" = saved ]; then grep -oP '^rank 0 saved step \K[0-9]+' log; else on_store list --json --store-only 2>/dev/null | grep -oP '"step": *\K[0-9]+'; fi | sort -n | tail -n 1
}
has_passed() { (($(highest "$1") + 0 > $2)); }
goes_on() {
  local from=$(($(highest saved) + 0))
  within 400 has_passed "$1" $((from + 1)) || wrong "nothing after step $from is $1 $2: $(tail -n 40 log)"
  echo "at $SECONDS s, step $(highest "$1") is $1 $2"
}
run_job() {
  at h1 env KB=4096 WAIT=600 kedge run --store /shared/job --shell ssh --agent "--dir /disk/kedge --topology /shared/racks --memory 256MiB" "$@"
}
job() {
  local launcher last host step words=()
  at h1 sh -ec 'kedge init /shared/job; for i in 1 2 3 4; do echo "h$i rack$i"; done >/shared/racks' >/dev/null || wrong "no store"
  for ((step = 1; step < 1000; step++)); do words+=("+$step" sleep1); done
  run_job --hosts h1,h2,h3,h4 --spares 1 --stop-wait 1s -- "$T/rank" "${words[@]}" >log 2>&1 & launcher=$!
  goes_on durable "at the start"
  power_off h2
  goes_on durable "after the loss of h2"
  power_off server
  goes_on saved "while the server is off"
  serve
  goes_on durable "after the server's return"
  on_store halt || wrong "the job cannot be halted"
  wait $launcher
  [ $? = 75 ] && last=$(highest durable) && ((last >= $(highest saved))) || wrong "the halt does not drain the last checkpoint: $(tail -n 40 log)"
  for host in h1 h3 h4; do at $host rm -r /disk/kedge; done
  run_job --hosts h4,h3,h1 -- "$T/rank" +1 >>log 2>&1 || wrong "the second allocation fails: $(tail -n 40 log)"
  [ "$(grep -c "restored step $last " log)" = 3 ] && ! grep -q WRONG log || wrong "it did not resume from step $last: $(cat log)"
  on_store verify || wrong "the store is damaged"
  grep -v '^rank . saved' log
}

for part in ${PARTS:-doctor races job suite}; do $part; done
right "NFS with $options"
