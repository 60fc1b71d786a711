#!/bin/bash
# `kedge files save` is to keep links, permissions and modification times. But a restore drops the sticky bit, so a directory of mode 1777
# comes back as one in which anyone may delete files, and it gives each symbolic link the time of the restore.
# Right: the same modes and times. With CONTROL=1 the directory has neither.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
mkdir -p restart/common && echo 1 >restart/state || no_setup "no directory"
control || { chmod 1777 restart/common && ln -s state restart/latest && touch -h -d 2001-01-01 restart/latest; } || no_setup "no link"
listing() { find restart -printf '%p %m %T@\n' | sort; }
listing >before
on "$K" files save --after 0 restart && on "$K" files restore --delete restart || no_setup "the commands failed"
listing | diff before - && right "modes and times came back"
wrong "modes or times differ after the restore"
