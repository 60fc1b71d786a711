#!/bin/bash
# A script in the directory "5%damping" gives `kedge files restore` an absolute path.
# Wrong: the "%d" is taken for the rank, so the files go to a new "50amping" with status 0, and the program reads stale ones.
# Right: the directory is restored, or the command fails and makes nothing. With CONTROL=1 the name has no percent sign.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
case=5%damping
! control || case=5damping
mkdir -p "$case/restart" && echo saved >"$case/restart/state" && ln -s "$case" link || no_setup "no directory"
on "$K" files save --after 0 link/restart || no_setup "the save"
echo stale >"$case/restart/state"
on "$K" files restore --delete "$PWD/$case/restart" 2>said; status=$?
[ ! -e 50amping ] || wrong "the files went to 50amping, with status $status"
[ $status = 0 ] && grep -qx saved "$case/restart/state" && right "restored"
[ $status != 0 ] && grep -q 'would stand for the rank' said && right "refused"
wrong "status $status: $(cat said)"
