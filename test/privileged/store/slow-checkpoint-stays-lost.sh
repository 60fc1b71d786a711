#!/bin/bash
# The manifest of an old durable checkpoint, which is no pin and no month, takes 8 s to open while a short leg runs. Then it is quick again.
# Wrong: the store log goes on calling it lost, so `kedge list` does too, and `kedge rollback` says that it "is not whole".
# Right (promise 11), as in 0.7.0: it is durable. With CONTROL=1 the manifest takes 3 s.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build_rank job/rank
cd "$T"
sed "s|^static int open_file(const char \*p, struct fuse_file_info \*i) {|& { struct stat s; if (!fstatat(AT(p), \&s, 0) \&\& s.st_mode \& S_ISVTX) sleep($(control && echo 3 || echo 8)); }|" "$PROGRAMS/slowfs.c" >tapefs.c
build ./tapefs.c tapefs; mkdir back view; ./tapefs back view 0 1000 2>/dev/null &
first_at_exit 'umount -l "$T/view"'
await mountpoint -q view; cd job
S=$T/view/store; new_store; run_flags=(--store "$S" --agent "--dir $T/disk"); run_limit=200
op keep 10 >/dev/null 2>&1
run --ranks 1 --leg 1 -- ./rank 10 durable 20 durable 30 >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"; id=$(id_of 10)
chmod +t "$T/back/store/checkpoints/$id"-*/manifest*
run --ranks 1 --leg 2 -- ./rank 40 >log 2>&1 || no_setup "$(cat log)"
chmod -t "$T/back/store/checkpoints/$id"-*/manifest*
op rollback "$id" >log 2>&1 || wrong "the lost steps are '$(steps lost)', and: $(tail -n 1 log)"
right "the job was rolled back"
