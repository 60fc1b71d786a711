#!/bin/bash
# A watched program writes each set as a directory whose files also carry the step, as RAMSES (output_00003/amr_00003.out00001)
# and Gadget (snapdir_003/snap_003.0) do. With --watch 'output_{step}', only the directory's label is taken out of a part's name.
# So every set "lacks" all files of the one before: two of three whole sets are not saved, the third leaves a pin, and the finished job ends with 70.
# Right (run.md "A directory that matches stands for all the files and links in it"): status 0, with the last set durable.
# With CONTROL=1 the files' names have no step.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model <<'E'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP + 1; s <= 7; s++)); do
  sleep 0.7; n=$(printf %05d $s); mkdir output_$n
  for f in amr hydro; do head -c 10000 /dev/urandom >output_$n/${f}_${1:-$n}.out00001; done
done
E
chmod +x model
fixed=; control && fixed=x
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'output_{step}' --start-from none --check 20000 -- ./model $fixed </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
[ -d output_00007 ] || [ "$status" = 70 ] || no_setup "status $status"
[ "$status" = 0 ] && grep -q '(step 7) is durable' log && ! grep -q 'it has no' log && right "no whole set was passed over"
wrong "status $status, and $(grep -c 'it has no' log) whole sets were taken for unfinished"
