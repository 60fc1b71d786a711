#!/bin/bash
# A watched program opens one restart file to a project's group alone, and another to one friend by an ACL. Both are purged, and put back.
# Wrong: they come back with their modes, but with the user's primary group and no ACL, so every user of that group can read them.
# Right (promise 10): nobody can read them who could not before, and the friend still can. CONTROL=1 leaves out the purge.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/users.sh"
packages acl
job() { run --watch 'r.{step}.*' --start-from none --check 26 -- sh -ec "$1" || no_setup "$(cat "$T/log")"; }
job "umask 077; echo confidential | tee r.1.a >r.1.b; chgrp $project r.1.a; chmod 640 r.1.a; setfacl -m u:$friend:r r.1.b"
[ -z "$(exposed confidential)" ] || no_setup "open from the start: $(exposed confidential)"
before=$(getfacl -n r.1.*)
control || rm r.1.*
job true
[ -z "$(exposed confidential)" ] || wrong "after the restore, another user reads $(exposed confidential)"
[ "$(getfacl -n r.1.*)" = "$before" ] && right "the files have their group and ACL again"
wrong "the files came back with other rights: $(getfacl -n r.1.* | xargs)"
