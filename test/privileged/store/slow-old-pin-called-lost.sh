#!/bin/bash
# An old pin's files take 7 s to open, as after they have gone to tape, or on one busy server. They are whole, and the rest of the store is quick.
# Wrong: `kedge export` says that there is no such checkpoint, `kedge archive --kept` fails, and a job that finishes gives 7 and advises to give the pin up.
# Right (promises 11 and 13): they wait for it. With CONTROL=1 the files take 3 s.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build_rank job/rank
cd "$T"
sed "s|^static int open_file(const char \*p, struct fuse_file_info \*i) {|& { struct stat s; if (!fstatat(AT(p), \&s, 0) \&\& s.st_mode \& S_ISVTX) sleep($(control && echo 3 || echo 7)); }|" "$PROGRAMS/slowfs.c" >tapefs.c
build ./tapefs.c tapefs; mkdir back view; ./tapefs back view 0 1000 2>/dev/null &
first_at_exit 'umount -l "$T/view"'
await mountpoint -q view; cd job
S=$T/view/store; new_store; run_flags=(--store "$S" --agent "--dir $T/disk" --ranks 1); run_limit=200
run -- ./rank p10 durable 20 durable 30 >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"; id=$(id_of 10)
chmod +t "$T/back/store/checkpoints/$id"-*/manifest*
try() { "${@:2}" >"$1.out" 2>&1 || echo "$1 gave $?: $(tail -n 1 "$1.out")" >>failed; }
try export op export --step 10 out & a=$!
try export-by-id op export "$id" out2 & b=$!
try archive op archive --kept "$T/archive" & c=$!
wait $a $b $c
try run run -- ./rank 40
[ ! -e failed ] || { cat failed; wrong "the pin is whole, but $(cut -d: -f1 failed | paste -sd,)"; }
right "all waited for the pin"
