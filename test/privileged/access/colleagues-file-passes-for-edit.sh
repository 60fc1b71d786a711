#!/bin/bash
# An SCR job's notes are its own, but a colleague who can write in its prefix leaves things there: a restart file, an announcement, and a pipe and a link in the table's place.
# Wrong: the file passes for the owner's edit, the announcement discards a real edit, the pipe hangs the restart, or the link is followed.
# Right (promise 10): the ranks read only what the owner wrote, and each note is refused by name. Nobody else can write the job's notes, whatever its umask.
# With CONTROL=1 the colleague has nothing there.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
umask 0
give() { chown -h 61002 "$@" || no_setup "chown"; }
reads() { scr restart state && [ "$(got)" = "$1" ] || wrong "$2: the ranks read $(got)"; }
is_refused() {
  scr restart state && wrong "the restart went on beside another user's $1"
  grep -q "$1 belongs to another user" "$T/said" || wrong "$1 is not named"
}
must checkpoint original state
control && reads "original original" "with no colleague" && right "the ranks read their checkpoint"

printf colleagues >state.0 && give state.0
reads "original original" "another user's file passed for an edit"
[ -z "$(find . -name '.kedge-placed' -perm /022)" ] || wrong "others can write the table"

mv .kedge-placed table
mkfifo .kedge-placed && give .kedge-placed
is_refused .kedge-placed
ln -sf table .kedge-placed && give .kedge-placed
is_refused .kedge-placed
mv table .kedge-placed

printf an-owners-edit >state.0
mkdir -p .kedge-writing && ln -s prefix/state.0 .kedge-writing/1 && give .kedge-writing/1
is_refused .kedge-writing/1
rm .kedge-writing/1
reads "an-owners-edit original" "the owner's edit was lost"
right "nothing of the colleague's was believed"
