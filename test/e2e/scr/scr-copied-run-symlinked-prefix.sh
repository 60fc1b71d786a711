#!/bin/bash
# An SCR job runs with SCR_PREFIX=$PWD, and $PWD goes through a symbolic link, as scratch paths often do. It stops at step 3.
# The user branches it, with `cp -a` of the run directory and of the store. The first job goes on, and finishes at step 8.
# The branch then restarts "from step3" with the bytes of step 1, and writes step 3 over the FIRST job's final files.
# Right (promises 3 and 8; "A copy of the store counts as a job of its own"): the branch gets step 3,
# and the first job's files stay.
# CONTROL=1 uses no link.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
mkdir -p $T/disk/first; ln -s disk $T/scratch
top=$T/scratch; [ -z "$CONTROL" ] || top=$(cd $T/disk && pwd -P)
up() { cluster up --nodes 2 --racks 2 --plain-store; }
cd $top/first; up
SCR_PREFIX=$PWD job 3 quit >$T/said && on kedge drain --wait >/dev/null || { cat $T/said; exit 2; }
$K local down --dir $C >/dev/null
mkdir -m 700 $T/c2; cp -a $C/store $T/c2/store; cp -a $top/first $top/branch
up; SCR_PREFIX=$PWD job 5 >$T/said && [ "$(cat restart/state.0)" = 8 ] || { cat $T/said; exit 2; }
C=$T/c2; cd $top/branch; up
SCR_PREFIX=$PWD job 0 | tee $T/said
got=$(sed -n 's/^rank . starts at step \([0-9]*\) from step3/\1/p' $T/said | xargs) first=$(cat $top/first/restart/state.* | xargs)
echo "the branch's restart from step3 got the bytes of steps: ${got:-none}; the first job's files of step 8 now hold: $first"
[ "$first" = "8 8" ] && [ "$got" = "3 3" ]
