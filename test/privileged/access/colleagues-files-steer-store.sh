#!/bin/bash
# The store is open to the group. A colleague makes files there under names that Kedge gives a meaning.
# Wrong: the agents believe them. The job is told that it has missed a pin, or nothing reaches the store.
# Right (promise 10): the job is refused at its start with the file's name, or runs as if the file were not there.
# With CONTROL=1 the files have other names.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
. "$HERE/users.sh"
group_store
for name in unheard-pins checkpoints-apart; do
  ! control || name=notes-$name
  "${as_other[@]}" install -D -m 644 /dev/null "$S/$name/77" || no_setup "no file"
  : >"$T/log"
  WAIT=60 run --max-failures 1 -- ../rank +1 || { ! control && grep -q "$name belongs to user $other" "$T/log"; } || wrong "$(cat "$T/log")"
  mine "mv store/$name store/old-$name"
done
run -- ../rank +1 || wrong "the job fails once the files are renamed: $(cat "$T/log")"
right "no file of the colleague's is believed"
