#!/bin/bash
# An SCR program with no restart calls has reached day 9000. In its next run, rank 0 opens its own restart file to see that it is there,
# reads nothing, and the run starts from day 0. No other rank opens anything. Kedge takes that for a restart: day 9000 is
# overwritten at its own paths and deleted from the store.
# Right (promise 12): the checkpoints of a run that read nothing are refused, or day 9000 is still kept.
# CONTROL=1: rank 0 does not open the file.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo
build scr-opens.c prog
cluster up --nodes 2 --racks 2; mkdir job; cd job
run() { timeout -k 5 110 mpirun --oversubscribe -n 2 "$K" local exec --dir "$T/k" -- ../prog "$@"; }
run 8999 9000; grep -q 9000 restart.1 || no_setup "the first run wrote nothing"
run 0 4 $([ -n "$CONTROL" ] || echo peek); rc=$?; cd ..; sleep 2
[ $rc -le 1 ] || wrong "the second run hung or crashed ($rc)"
grep -q 9000 job/restart.1 && right "day 9000 is still at its own paths"
for id in $(on kedge list | awk '$1 ~ /^[0-9]+$/ { print $1 }'); do on kedge export "$id" "export.$id" >/dev/null || no_setup "cannot export"; done
grep -rqs 'day 9000' export.* && right "day 9000 is still kept"
wrong "a run that read nothing replaced day 9000: the files hold '$(cat job/restart.1)', and the store has only $(grep -rhao 'day [0-9]*' export.* | sort -u | xargs)"
