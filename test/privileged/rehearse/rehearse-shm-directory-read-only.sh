#!/bin/bash
# A sound job makes a scratch file in its user's directory in /dev/shm, which an earlier job or the site has made, and removes it again.
# Wrong: the rehearsal mounts that directory read-only, and says THE JOB FAILS.
# Right (rehearse.md lets the job write in /dev): EXACT, as in 0.5.0. With CONTROL=1 the directory does not exist beforehand.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
build "$ROOT/test/privileged/launch/quitter.c" job/model
shm=/dev/shm/${T##*/}
at_exit 'rm -rf "$shm"'
control || mkdir "$shm"
timeout -k 10 200 "$K" rehearse -- sh -ec "mkdir -p $shm; rm \$(mktemp -p $shm); exec ./model well" >../log 2>&1; status=$?
cat ../log
[ $status = 0 ] && right "EXACT"
grep -q 'Read-only file system' ../log || no_setup "status $status"
wrong "status $status: $(grep -m1 'Read-only' ../log)"
