#!/bin/bash
# Each of three slots has a link to one mesh of 20 MB. A link counts as its file, and a set is now saved with the other slots' unchanged files, so it takes 60 MB of a staging area of 48 MB.
# Wrong: no set is ever saved. Right (R4): the job has its checkpoints. With CONTROL=1 the staging area has 96 MB.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
mkdir ../staging; mount -t tmpfs -o size=$((48 + 48 * ${CONTROL:-0}))m none ../staging || no_setup "mount"
at_exit 'umount -l "$T/staging"'
head -c 20000000 /dev/urandom >mesh; touch -d yesterday mesh
for dir in ckpt{A,B,C}; do mkdir $dir; ln -s ../mesh $dir/mesh; done
KEDGE_STAGING=$T/staging run --watch 'ckpt{slot}' -- sh -c 'for s in A B C; do echo 1 >ckpt$s/state; sleep 1; done' >../log 2>&1; rc=$?; cat ../log
[ $rc = 0 ] && right "it was saved"
wrong "status $rc: $(tail -1 ../log)"
