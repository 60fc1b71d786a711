#!/bin/bash
# Each leg pins its end. The manifest of leg 1's takes 8 s to open, as from tape, and is whole. The user runs `kedge run -- kedge rollback`, to compute leg 2 again.
# Wrong: "there is no checkpoint of step 10", or by its ID "is not whole", on every try, since each has new agents.
# Right (promise 11), as in 0.7.0: the rollback waits for it. With CONTROL=1 the manifest takes 3 s.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build_rank job/rank
cd "$T"
sed "s|^static int open_file(const char \*p, struct fuse_file_info \*i) {|& { struct stat s; if (!fstatat(AT(p), \&s, 0) \&\& s.st_mode \& S_ISVTX) sleep($(control && echo 3 || echo 8)); }|" "$PROGRAMS/slowfs.c" >tapefs.c
build ./tapefs.c tapefs; mkdir back view; ./tapefs back view 0 1000 2>/dev/null &
first_at_exit 'umount -l "$T/view"'
await mountpoint -q view; cd job
S=$T/view/store; new_store; run_flags=(--store "$S" --agent "--dir $T/disk"); run_limit=200
for leg in 1 2 3; do run --ranks 1 --leg $leg -- ./rank p${leg}0 >log 2>&1 || no_setup "$(cat log)"; done
rm -rf "$T/disk"; id=$(id_of 10)
chmod +t "$T/back/store/checkpoints/$id"-*/manifest*
run -- "$K" rollback --step 10 >log 2>&1 || run -- "$K" rollback "$id" >>log 2>&1 || wrong "the pin is whole, but $(grep '^kedge: ' log | cut -d';' -f1 | paste -sd' ')"
right "the job was rolled back"
