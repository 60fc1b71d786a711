#!/bin/bash
# An SCR program writes its checkpoint below a directory of mode 700, under the umask 022. That is purged, and the restart puts it back.
# Wrong: the directory comes back with mode 755, so every user can read the checkpoint's files.
# Right (promise 10): nobody can read them who could not before. With CONTROL=1 only the files are purged.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
umask 022
is_open() { setpriv --reuid 61002 --regid 61100 --clear-groups cat private/one/f.0 >/dev/null 2>&1; }
mkdir -m 700 private
must checkpoint one private/one/f
is_open && no_setup "open from the start"
if control; then rm private/one/*; else rm -r private; fi
must restart private/one/f
is_open || right "the other user can read nothing"
wrong "the directory came back with mode $(stat -c %a private), and another user reads the checkpoint"
