#!/bin/bash
# While the store log cannot be written, two more nodes join, and the job saves step 2 on them. After a power cut, the first two nodes
# return with older images of their disks. The other two return 8 s later, well within --restore-wait, with all of step 2.
# Wrong: the images have the disks' old IDs, so they vouch for the logged roster. The restore waits for nobody, and silently takes step 1.
# Right (promises 4 and 9): it takes step 2.
# With CONTROL=1 the first two nodes keep their disks as they are.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n; do agent "$n" "$n" A; done; }
start a b; up 2
play first "a b" 1 durable || no_setup "$(cat first)"
op drain --wait >/dev/null && mkdir images && cp -a a b images || no_setup "no images"
first_at_exit 'chattr -i "$S"/{log,checkpoints}'
chattr +i "$S"/{log,checkpoints} || no_setup "no chattr"
start c d; up 4
play second "c d" 2 || no_setup "$(cat second)"
await_record "$(saved_id second 2)" c d
stop a b c d
chattr -i "$S"/{log,checkpoints}
control || { rm -r a b; mv images/* .; }
start a b
await test -S a.sock -a -S b.sock
up 2
launch third "a b"
within 8 said third restored
start c d
ended || no_setup "$(cat third)"
up 4; op list
[ "$(restored third)" = 2 ] || wrong "step 2 was saved, and is whole, but the restore took step $(restored third)"
right "step 2 was restored"
