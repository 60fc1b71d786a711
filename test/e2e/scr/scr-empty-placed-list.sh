#!/bin/bash
# An SCR program that opens its restart files by itself writes each checkpoint to the same paths. Rank 0 is killed in the checkpoint of step 3, which is
# saved and then durable, between the truncation of .kedge-placed and the write to it.
# Wrong: the next SCR_Init does not finish the move. The program starts at step 2, behind the durable step 3, and its checkpoints are accepted.
# Right (promise 4): it starts at the newest durable step. If the list is renamed into place, the kill falls on that
# rename; and if that comes before the save, the newest is step 2.
# CONTROL=1 kills it a moment later, at the sync of that file.
. "$(dirname "$0")/../../lib/lib.sh" connector
packages strace
build scr_job.c; cluster up --nodes 2 --racks 2
job 2 direct >$T/said || no_setup "$(cat $T/said)"
call=write,pwrite64,rename,renameat,renameat2; [ -z "$CONTROL" ] || call=fsync
lists=$(find . -type f -path './.kedge*' -printf "-P %P -P $PWD/%P "); [ -n "$lists" ] || no_setup "there is no list"
ranks 2 strace -o /dev/null $lists -e trace=$call -e inject=$call:signal=KILL:when=1 $T/model 1 direct >$T/said 2>&1
[ -z "$CONTROL" ] && grep -q 'checkpoint of step 3' $T/said && no_setup "the launch was not killed"
on kedge drain --wait && on kedge list | tee $T/list || no_setup "the drain"
newest=2; ! grep -q step3 $T/list || newest=3
job 1 direct | tee $T/said
echo "step $newest was durable, and the relaunch started at '$(starts $T/said)'"
[ "$(starts $T/said)" = "$newest $newest" ] || exit 1
