#!/bin/bash
# A VeloC job has versions 10, 20 and 30. The manifest of 20 takes 8 s to open, as from tape, and is whole. On new nodes, the program asks for the newest up to 25.
# Wrong: it is given 10 with no word, the job is rolled back past 20, and the run ends with 0.
# Right (promises 3, 4 and 11), as in 0.7.0: it gets 20. With CONTROL=1 the manifest takes 3 s.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
build veloc_calls.c
cd "$T"
sed "s|^static int open_file(const char \*p, struct fuse_file_info \*i) {|& { struct stat s; if (!fstatat(AT(p), \&s, 0) \&\& s.st_mode \& S_ISVTX) sleep($(control && echo 3 || echo 8)); }|" "$PROGRAMS/slowfs.c" >tapefs.c
build ./tapefs.c tapefs; mkdir back view; ./tapefs back view 0 1000 2>/dev/null &
first_at_exit 'umount -l "$T/view"'
await mountpoint -q view; cd job
S=$T/view/store; new_store; run_flags=(--store "$S" --agent "--dir $T/disk"); run_limit=200
touch veloc.cfg; op keep 10 >/dev/null 2>&1
run -- mpirun -n 1 ../model save:a:10 drain save:a:20 drain save:a:30 drain >log 2>&1 || no_setup "$(cat log)"
rm -rf "$T/disk"; id=$(id_of 20)
chmod +t "$T/back/store/checkpoints/$id"-*/manifest*
run -- mpirun -n 1 ../model restart:a:25 save:a:40 drain save:a:50 drain >log 2>&1; status=$?
cat log; chmod -t "$T/back/store/checkpoints/$id"-*/manifest*; op list; ls "$S/checkpoints"
grep -q 'resumed from .*(step 10)' log && wrong "the program was given version 10, and the run gave $status. Version 20 has $(find "$S/checkpoints" -path "*/$id-*" -type f | wc -l) files left"
right "it was not given an older version"
