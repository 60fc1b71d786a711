#!/bin/bash
# The MITgcm recipe's pattern and rank script, with a stand-in for the model. It starts from a pickup of four tiles, which are named as the
# recipe says: pickup.start.001.001.data and so on. The model crashes once, before it has written a pickup of its own.
# Wrong: {step} takes a tile's number, so one tile of the input is saved as the checkpoint of step 3, and --prune deletes the links to others.
# Every later launch is told to resume from step 3, for which there is no pickup, so the job can never start again.
# Right (promise 14): the job starts from its input again, and finishes. CONTROL=1 has one tile.
. "$(dirname "$0")/../../lib/lib.sh" run
export RESTARTS=$T/memory SLURM_LOCALID=0 SLURM_PROCID=0 tiles="001 002 003 004"
control && tiles=001
mkdir input
printf " nIter0=1000,\n pickupSuff='start',\n" >input/data
for tile in $tiles; do echo 1000 | tee "input/pickup.start.$tile.001.data" >"input/pickup.start.$tile.001.meta"; done
cat >mitgcmuv <<'M'
#!/bin/bash
step=$(sed -n 's/^ nIter0=\(.*\),/\1/p' data) suffix=$(sed -n "s/^ pickupSuff='\(.*\)',/\1/p" data)
for tile in $tiles; do cat "pickup.${suffix:-$(printf %010d $step)}.$tile.001.data" >/dev/null || { echo failed >STDOUT.0000; exit 0; }; done
[ $KEDGE_LAUNCH != 1 ] || { timeout 15 sh "$T/await" 3; exit 1; }
while ((step < 1300)); do
  ((step += 100))
  for tile in $tiles; do for kind in data meta; do echo $step >"pickup.$(printf %010d $step).$tile.001.$kind"; done; done
done
echo "Execution ended Normally" >STDOUT.0000
M
chmod +x mitgcmuv
pattern=$(sed -n 's/.*--watch "$RESTARTS\([^"]*\)".*/\1/p' "$ROOT/examples/watch/mitgcm.sbatch")
[ -n "$pattern" ] || no_setup "the recipe has no pattern"
run --max-failures 3 --watch "$RESTARTS$pattern" --start-from none --check $((10 * $(wc -w <<<"$tiles"))) --prune -- sh -e "$ROOT/examples/watch/mitgcm-rank.sh" >../log 2>&1; status=$?
cat ../log
[ $status != 124 ] || no_setup "timed out"
bogus=$(steps durable | xargs -n1 | awk '$1 && $1 < 1000' | xargs)
[ -z "$bogus" ] && right "status $status, and no tile's number was taken for a step"
wrong "status $status, and the job's checkpoint is of step $bogus, which the model never wrote"
