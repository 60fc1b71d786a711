#!/bin/bash
# OLD is release 0.5. With it, the user makes the store in the run's directory, by `kedge init .`. The model's settings are there, in a file called `input`.
# After the upgrade, the watched job is started. Kedge calls "the store's file input" damaged, and advises `--start-from none`, which the user gives.
# Wrong: the user's settings are replaced by a note of Kedge's.
# Right (promise 8): Kedge never deletes a file that it did not write, and the job runs as it did under 0.5.0.
# With CONTROL=1 the file is called `namelist`.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
name=input; control && name=namelist
mkdir "$S"; cd "$S"
echo '&run dt=5 /' >$name
echo 'printf 00000010 >restart.10' >model.sh
"${OLD:?}/bin/kedge" init . || no_setup "no store"
run() { timeout -k 10 110 "$K" run --store . --agent "--dir $T/disk" "$@" --watch 'restart.{step}' -- sh model.sh 2>&1 | tee "$T/said"; }
run
! grep -q -- '--start-from none' "$T/said" || run --start-from none --check 8
[ "$(cat $name)" = '&run dt=5 /' ] || wrong "the user's file $name now holds: $(cat $name)"
right "the user's file is as it was"
