#!/bin/bash
# The user has put a file that is open to a project's group alone at a VeloC job's routed path. The next run does not read it, so Kedge keeps a copy before it writes there.
# Wrong: the copy has the file's mode and the user's primary group, so all of that group can read it.
# Right (promise 10): nobody can read it who could not before. With CONTROL=1 the mode is 600.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
exposed() { setpriv --reuid 61002 --regid "$(id -g)" --clear-groups grep -rls confidential .; }
umask 027
job write:f:1 || no_setup "the first run"
echo confidential >f.0
chgrp 61200 f.0 && chmod "$(control && echo 600 || echo 640)" f.0 && [ -z "$(exposed)" ] || no_setup "open from the start"
KEDGE_REPLACE=$(id_of 1) job write:f:2 || no_setup "the second run"
[ -z "$(exposed)" ] && right "the copy is closed too"
wrong "another user reads $(exposed)"
