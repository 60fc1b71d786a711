#!/bin/bash
# After the loss of a node, a watched job's outputs are links, through which Fortran, C, Python and the shell append. One output is a link of the user's.
# First `kedge run` alone is killed. In the next run its watchers are killed with it, as when an allocation ends. In the last, the script renames one output,
# packs another, and moves a third to an archive.
# Right (promise 14): the names come back, and each file is that of an unbroken run. With CONTROL=1 no node is lost in the first run.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >row.f90 <<'M'
program row
  character(8) :: step
  call get_command_argument(1, step)
  open (10, file='fortran.txt', position='append')
  write (10, '(a, " row")') trim(step)
end program
M
cat >row.c <<'M'
#include <stdio.h>
int main(int argc, char **argv) {
  FILE *f = fopen("c.txt", "a");
  return !f || fprintf(f, "%s row\n", argv[argc - 1]) < 0 || fclose(f);
}
M
gfortran -o row-fortran row.f90 && cc -o row-c row.c || no_setup "the compilers"
cat >model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 12); do
  ../row-fortran $step; ../row-c $step; echo "$step row" >>shell.txt
  python3 -S -c "print($step, 'row', file=open('python.txt', 'a'))"
  [ $((step % 2)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
  [ $step != 10 ] || { mv fortran.txt january; gzip -f c.txt; mv python.txt archive; }
  [ $step != "$(cat ../pause)" ] || { echo $$ >../at.$step; exec sleep 1000; }
done
M
mkdir -p job/archive scratch; cd job; touch ../scratch/rows; ln -s ../scratch/rows shell.txt
cluster up --nodes 4 --racks 4 --plain-store
job() {
  exec "$K" run --dir "$T/k" --ranks 3 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output '*.txt={step} ' -- sh -e ../model.sh
}
reaches() { await test -s ../at.$1; await holds list "any(c['step'] == $1 - 1 for c in j)"; }
has() { [ "$(cut -d' ' -f1 "$1" | xargs)" = "$(seq "$2" "$3" | xargs)" ] || wrong "$1 has $(xargs <"$1"), and not the steps $2 to $3"; }
are_back() { [ -z "$(find . -maxdepth 1 -name '*.txt' -lname '*kedge-live*')" ] && [ "$(readlink shell.txt)" = ../scratch/rows ]; }

echo 3 >../pause; job & launcher=$!
reaches 3; echo 5 >../pause
if control; then kill "$(cat ../at.3)"; else cluster kill node0; fi
reaches 5
control || [ -L c.txt ] || wrong "the name is not hidden after the loss of a node"
kill -KILL $launcher
within 120 are_back || wrong "the watchers have not given the names back: $(ls -l)"
for file in {fortran,c,python,shell}.txt; do has $file 1 5; done

echo 7 >../pause; job & launcher=$!
reaches 7
kill_tree $launcher 2>/dev/null; rm -f "$(readlink .kedge-live-*[0-9a-f])"
[ -L c.txt ] || no_setup "the name was not left hidden"
for file in kedge-live-*/*.txt; do has $file 1 7; done

echo never >../pause; (job) || wrong "the last run gave $?"
are_back && [ ! -L january ] || wrong "links are left: $(ls -l)"
zcat c.txt.gz >c.unpacked
for file in january c.unpacked archive/python.txt; do has $file 1 10; done
for file in {fortran,c,python}.txt; do has $file 11 12; done
has ../scratch/rows 1 12
right "every name came back with its rows"
