#!/bin/bash
# A script runs `kedge files` under the launcher, on one directory that all its processes share. The first restore and the save succeed, and the job then fails.
# Wrong: only now, when the checkpoint is needed, is the directory refused, though all parts are alike. Release 0.5.0 restores it.
# Right: the restore succeeds, or the job is refused before it has saved. With CONTROL=1 the name has %d.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2 --plain-store
dir=state0
! control || dir=state%d
at=$(ranks 2 "$K" files restore "$dir") || right "the first restore is refused"
mkdir -p state{0,1}; echo saved | tee state{0,1}/a
ranks 2 "$K" files save --after "$at" "$dir" || right "the first save is refused"
echo torn >state0/a
ranks 2 "$K" files restore "$dir" 2>said && [ "$(cat state0/a)" = saved ] && right "the directory is restored"
wrong "the save succeeded, and then: $(head -n 1 said)"
