#!/bin/bash
# An output has mode 600, and its owner lets one colleague read and write it with an ACL. The job then resumes.
# Wrong: the new file has no ACL, and the ACL's mask as its group's rights. Every user of the primary group can read and change it.
# Right (promise 10): nobody can read it who could not before. With CONTROL=1 there is no ACL.
. "$(dirname "$0")/../../lib/lib.sh"
command -v setfacl >/dev/null || no_setup "no setfacl, of the package acl"
build private-writer.c
. "$HERE/users.sh"
umask 077
NAMED=1 run -- ../model 2 || no_setup "$(cat "$T/log")"
control || mine "setfacl -m u:$friend:rw stats.txt"
[ -z "$(exposed confidential)" ] || no_setup "open from the start: $(exposed confidential)"
NAMED=1 run -- ../model 4 || no_setup "$(cat "$T/log")"
[ -z "$(exposed confidential)" ] && right "the other user can read nothing"
wrong "after the job resumed, a user whom the ACL does not name reads $(exposed confidential)$("${as_other[@]}" test -w stats.txt && echo ', and can write it')"
