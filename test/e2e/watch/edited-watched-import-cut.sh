#!/bin/bash
# A watched job's checkpoint is exported. The user changes a number in its restart file, which makes the file 2 bytes longer, and
# imports it into a new store with --edited, as data.md says. The import succeeds.
# Wrong: the next launch puts back only as many bytes as the file had at the export, and says nothing. The program reads 125 for 12500,
# and finishes with status 0.
# Right (promise 3): the program gets the imported file, or the import or the launch is refused. With CONTROL=1 the edit keeps the length.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.sh <<'M'
#!/bin/bash
step=0 depth=100
[ ! -e state.cpt ] || read -r step depth <state.cpt
echo "from step $step with depth $depth"
printf '%d %d' $((step + 1)) "$depth" >new; mv new state.cpt
M
chmod +x model.sh; mkdir first second; new_store first.store; new_store second.store
run() { (cd "$1" && timeout -k 5 110 "$K" run --store "$T/$1.store" --agent "--dir $T/disk" "${@:2}") >log 2>&1; }
run first --watch state.cpt --start-from none --check 5 -- ../model.sh && "$K" export --store first.store out || no_setup "$(cat log)"
depth=12500; [ -z "$CONTROL" ] || depth=125
sed -i "s/100/$depth/" out/rank0/files/state.cpt && grep -q $depth out/rank0/files/state.cpt || no_setup "no edit"
run second -- "$K" import --edited ../out || right "the import is refused: $(cat log)"
run second --watch state.cpt -- ../model.sh || right "the launch is refused: $(cat log)"
cat log
grep -q "with depth $depth\$" log && right "the program got the imported file"
wrong "the imported file has depth $depth, and the program went on $(grep -o 'from step.*' log)"
