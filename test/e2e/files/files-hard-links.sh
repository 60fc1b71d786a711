#!/bin/bash
# A restart directory has two names for one file. After `kedge files save` and `restore`, a program writes through one name and reads through the other.
# Right (files.md: `save` keeps links): it reads what it wrote. CONTROL=1 has a symbolic link.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
mkdir -p d/out && echo 1 >d/out/state || exit 2
if control; then ln -s out/state d/in; else ln d/out/state d/in; fi
on kedge files save --after 0 d && on kedge files restore --delete d || no_setup "the save or the restore failed"
echo 2 >>d/out/state
[ "$(xargs <d/in)" = "1 2" ] && right "the two names are still one file"
wrong "the other name holds '$(xargs <d/in)', not '1 2'"
