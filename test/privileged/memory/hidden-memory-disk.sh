#!/bin/bash
# A node boots with its "disk" on a loop device whose file lies in a tmpfs that is no longer in view, as after an initramfs has
# switched root, or inside a container. The agent takes it for a disk, and a checkpoint that was reported saved is gone after a power cut.
# Right (promise 1; memory.md: an agent refuses a --dir "that is really memory"): the agent refuses, or the checkpoint survives.
# CONTROL=1: the tmpfs stays in view.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts
new_store
export KEDGE_SOCKET=$T/own.sock
export KEDGE_STORE=$T/store; build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
off() { kill -9 "${own[@]}"; wait "${own[@]}"; own=(); umount -l "$T/root" "$T/ram"; } 2>/dev/null
at_exit 'off'
decided() { ! kill -0 "${own[0]}" || grep -q 'agent started' n0.log; }
boot() {
  mkdir -p ram root && mount -t tmpfs -o size=600m ram ram && truncate -s 512M ram/img && mkfs.ext4 -q ram/img && mount -o loop ram/img root || no_setup "no loop device"
  [ -n "$CONTROL" ] || umount -l ram
  rm -f n?.log
  for n in 0 1; do
    "$K" agent --dir "$T/root/n$n" --name n$n --domain r$n --nodes 2 --socket "$T/n$n.sock" --listen 127.0.0.1:0 --allocation "$1" --restore-wait 3s --drain-rate 1kB/s 2> n$n.log &
    own+=($!)
  done
  await decided
}
rank() { KEDGE_SOCKET=$T/n0.sock KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KB=8192 timeout -s KILL 110 ./rank "${@:2}" 2>&1 | tail -1; }
boot first
kill -0 "${own[0]}" 2>/dev/null || { ! grep -q '^panic' n0.log && tail -1 n0.log | grep -q -- '--diskless\|memory\|loop' && right "refused: $(tail -1 n0.log)"; no_setup "$(tail -1 n0.log)"; }
out=$(rank a 1 saved); [[ $out = *"saved step 1"* ]] || no_setup "$out"
off; boot second
out=$(rank b)
[[ $out = *"restored step 1"* ]] && right "the checkpoint outlived the power cut"
wrong "a loop device in memory was taken for a disk; after a power cut the saved checkpoint gives: $out"
