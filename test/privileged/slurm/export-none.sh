#!/bin/bash
# Under `sbatch --export=NONE`, which many sites advise, Slurm sets SLURM_EXPORT_ENV=NONE, and srun then passes none of
# its caller's variables to the tasks. `kedge run --watch -- srun ./model` hands KEDGE_RESTORED_STEP and KEDGE_RESTORED_SET
# to srun alone, so the program does not learn that a set was put back. It starts from step 0, its sets are saved as
# the newest, the campaign's are deleted, and `kedge run` exits with 0.
# Right (promise 12): the program gets both variables, and goes on from step 10.
# Needs: slurm-wlm munge iproute2. CONTROL=1 leaves out --export=NONE.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
cat >model <<'END'
#!/bin/bash
# Resumes from the set that Kedge names, and does $1 more steps.
step=0; [ -z "$KEDGE_RESTORED_SET" ] || step=$(cat pickup.$KEDGE_RESTORED_SET)
echo "model starts at step $((10#$step))"
for ((s = 10#$step + 1; s <= 10#$step + $1; s++)); do printf '%08d' $s >pickup.$s; sleep 0.7; done
END
chmod +x model
option=--export=NONE; [ -z "$CONTROL" ] || option=--export=ALL
allocation() {
    printf '#!/bin/bash\nexport SLURM_CONF=%s\n%s\n' $SLURM_CONF "$run --watch 'pickup.{step}' --start-from none --check 8 -- srun -n 1 $T/model $1" >job
    id=$(sbatch --parsable $option -o out$2 job) && within 120 over $id || no_setup "the job did not end: $(cat out$2)"
}
allocation 10 1
[ "$(state $id)" = COMPLETED ] || { cat out1; grep -qi export out1 && wrong "the job was refused"; no_setup "the first job failed"; }
allocation 5 2
cat out2
furthest=0
for c in $($K list --store $T/store --json | grep -o '"id": *"\?[0-9]\{10,\}' | grep -o '[0-9]*$' | sort -u); do
    $K export $c export$c --store $T/store >/dev/null 2>&1
    for f in $(find export$c -type f -size -9c -size +7c); do s=$((10#$(cat $f))); [ $s -le $furthest ] || furthest=$s; done
done
began=$(sed -n 's/^model starts at step //p' out2)
echo "the first job got to step 10; the second ($(state $id)) began at step ${began:-none}, and the furthest state that the store has is step $furthest"
[ "$began" = 10 -a $furthest = 15 -a "$(state $id)" = COMPLETED ] || exit 1
