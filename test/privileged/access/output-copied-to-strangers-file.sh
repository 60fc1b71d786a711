#!/bin/bash
# A job with --output runs in a sticky project directory, under the umask 077. A colleague has made the file .stats.txt.kedge-copy there.
# Wrong: before the next launch, Kedge copies the private output into the colleague's file, and then fails.
# Right (promise 10): nobody else can read the rows. With CONTROL=1 there is no such file.
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
. "$HERE/users.sh"
install -d -m 3775 -g $everyone ../project; cd ../project
umask 077
run --output stats.txt -- ../model 2 || no_setup "$(cat "$T/log")"
control || "${as_other[@]}" install -m 666 /dev/null .stats.txt.kedge-copy
run --node-wait 10s --output stats.txt -- ../model 3; status=$?
[ -z "$(exposed confidential)" ] && right "the other user can read nothing"
wrong "status $status, and another user reads the rows in $(exposed confidential)"
