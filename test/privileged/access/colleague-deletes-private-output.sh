#!/bin/bash
# An output of mode 600 lies in a sticky scratch directory, so only its owner can change or delete it. The job resumes under the umask 002, and is killed.
# Wrong: the rows and their spare now lie only in .NAME.kedge, which the whole group can write. A colleague's clearing up deletes both,
# and the next run ends with 0 and an output that lacks every saved row.
# Right (promises 10 and 15): the output has each step once. With CONTROL=1 the umask is 022.
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
mkdir -m 1777 scratch
. "$HERE/users.sh"
cd ../scratch
export NAMED=1
(umask 077; run -- ../model 2) || no_setup "$(cat "$T/log")"
printf '#!/bin/sh\n[ $1 != 3 ] || { touch reached; sleep 100; }\n' >after; chmod +x after
control || umask 002
"${as[@]}" "$K" run -- ../model 3 </dev/null >>"$T/log" 2>&1 &
await test -e reached
kill_tree $!; wait
"${as_other[@]}" find . -name '*.txt' -delete -o -name '*.spare' -delete
run -- ../model 4; status=$?
cat "$T/log"
rows=$(cut -d' ' -f2 stats.txt | xargs)
[ "$rows" = "1 2 3 4" ] && right "each step is there once"
wrong "status $status, and the output has the steps '$rows' of 1 to 4"
