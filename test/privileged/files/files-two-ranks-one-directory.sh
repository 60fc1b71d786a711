#!/bin/bash
# A script saves each node's own restart directory, by one name with no %d. Its next run is where that name is one directory for both
# processes, as on a shared file system. `kedge run --watch` refuses such a move.
# Wrong: each process replaces the directory with its own part, so one part is left. The restore gives 0, and the next saves, which lack
# the other rank's files, push out all checkpoints that had them.
# Right (promise 12): the directory has both ranks' files, or the restore fails. CONTROL=1 keeps the directories apart.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2 --plain-store
mkdir disk0 disk1
each() { ranks 2 sh -c 'r=$OMPI_COMM_WORLD_RANK; cd disk$r && '"$1"; }
at=$(each 'kedge files restore restart') || no_setup "the first restore"
at=$(each "mkdir restart; echo 30 >restart/tile.\$r; kedge files save --durable --after $at restart") || no_setup "the save"
rm -r disk0 disk1; mkdir disk0
if control; then mkdir disk1; else ln -s disk0 disk1; fi
# Either process may find the other in its way, and the job is then launched again.
for _ in 1 2 3; do at=$(each 'kedge files restore --delete restart') && break; done
[ -e disk0/restart/tile.0 ] && [ -e disk1/restart/tile.1 ] && right "each rank has its tile"
has=$(ls disk0/restart | paste -sd' ')
for _ in 1 2 3; do at=$(each "kedge files save --durable --after '$at' restart") || right "the script was stopped"; done
wrong "the restore gave 0 and left only $has; the kept checkpoints are now those of the steps $(on "$K" list | awk 'NR > 1 {print $2}' | xargs)"
