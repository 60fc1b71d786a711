#!/bin/bash
# A rank saves 65,536 files of one byte, each in its own directory. Wrong: a plain kedge_checkpoint visits each of them
# before it returns, which takes over a second. One that is skipped also deletes them. No bound here depends on the machine's speed.
# Right (promise 6): the calling thread makes fewer than 65,536 system calls. Whether its agent answers or not, it computes for less
# time than 65,536 lstat calls take, and sleeps for at most 0.6 s. It may be refused, if a call with KEDGE_REQUIRED then saves the files, and 4,096 need no flag. CONTROL=1 saves 100 files.
# Runs alone, since it times a call.
. "$(dirname "$0")/../../lib/lib.sh" local
most=65536 files=65536; control && files=100
build many-files-pause.c
faults=()

# call taken|skipped SIGNAL: the call's agent gets SIGNAL just before it.
call() (
  export KEDGE_STORE=$T/$1 KEDGE_SOCKET=$T/$1.sock KEDGE_STAGING
  KEDGE_STAGING=$(mktemp -d /dev/shm/case.XXXXXX) || exit
  trap '{ kill -KILL %%; wait; } 2>/dev/null; rm -rf "$KEDGE_STAGING"' EXIT
  new_store "$KEDGE_STORE"
  "$K" agent --dir "$T/$1.disk" --domain r0 --nodes 1 --listen 127.0.0.1:0 2>agent.log &
  await "$K" status
  KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 timeout -s KILL 110 ./model $files $most "kill -$2 $!"
)
timed() {
  call "$@" >log 2>&1
  local status=$? result busy slept looking
  read -r result busy slept looking <log
  [ $status = 0 ] && [[ $1 = taken || $result != taken ]] || no_setup "the call that was to be $1: $(cat log)"
  ((busy < looking && slept <= 600)) || faults+=("a call that was $result computed for $busy ms and slept for $slept ms, where the lstat calls take $looking ms;")
}
timed taken CONT
timed skipped STOP

for count in $files 4096; do
  C=$T/k$count
  cluster up --nodes 2 --racks 2
  # The count slows the call down, and it must not be skipped for that.
  KEDGE_MAX_STALL=60 on ./model $count $most >log 2>&1 || no_setup "the program failed: $(cat log)"
  calls=$(awk '/^system calls/ { print $3 }' log)
  [ "$calls" -lt $most ] || faults+=("a call with $count files made $calls system calls or more;")
done
[ ${#faults[@]} = 0 ] && right "the calls were brief, and one with 4,096 files made $calls system calls"
wrong "${faults[*]} all to save $files bytes"
