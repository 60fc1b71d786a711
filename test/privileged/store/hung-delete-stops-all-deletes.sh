#!/bin/bash
# The deletion of ONE file of an old checkpoint hangs, as on one dead server of many. The rest of the store works, and the job goes on saving.
# Wrong: no later checkpoint is ever deleted, so the store grows by each drain until it is full. The status is OK, and no event names the file.
# Right (retention.md; a deletion that fails holds up no other): the checkpoints that were given up later go. With CONTROL=1 the deletion fails, and does not hang.
# Takes about 15 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
fault=$(control && echo 'return -EIO' || echo 'usleep(10000)')
sed "s|^static int drop(const char \*p) {|& for (struct stat s; !fstatat(AT(p), \&s, 0) \&\& S_ISREG(s.st_mode) \&\& s.st_mode \& S_ISVTX;) $fault;|; s|S_ISVTX;) usleep(10000)|S_ISVTX;) $fault|" "$PROGRAMS/faultyfs.c" >deadfs.c
build ./deadfs.c deadfs
mkdir back view; ./deadfs back view 2>/dev/null &
first_at_exit 'find "$T/back" -type f -exec chmod -t {} +; umount -l "$T/view"'
within 120 mountpoint -q view || no_setup "no FUSE"
S=$T/view/store
for n in 0 1; do agent n$n rack$n A --nodes 2 --heartbeat 1s; done; up 2
play log "n0 n1" 1 durable 2 durable || no_setup "$(cat log)"
second=$(id_of 2)
chmod +t "$(find "back/store/checkpoints/$(id_of 1)"-* -name '*.bundle' | head -n 1)"
launch log "n0 n1" upto100000
is_gone() { ! compgen -G "back/store/checkpoints/$second-*" >/dev/null; }
is_named() { op events | grep -q '"kind":"undeleted"'; }
within 100 is_gone && within 60 is_named && right "step 2 has gone from the store"
wrong "the store has $(ls back/store/checkpoints | wc -l) checkpoints' directories, and lists $(steps durable | wc -w); the status: $(op status | head -n 1)"
