#!/bin/bash
# A Slurm job with `kedge run --output /path/stats.txt` ends its script by submitting another job, which has its own directory, store and
# `kedge run`, and no --output. That one starts once the first has finished.
# Wrong: the second inherits the first's --output through Kedge's variables. It empties the first job's output, and cannot save.
# Right (promise 15): the output keeps its rows, and the second job finishes. With CONTROL=1 the second job is submitted from outside.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build private-writer.c; build_rank
mkdir a b; new_store "$T/b/store"
cat >b/job <<END
#!/bin/sh
until [ -e ../a/status ]; do sleep 0.1; done
$K run --store $T/b/store --agent '--domain rack0 --dir $T/own/disk --socket $T/own/b.sock --memory 256MiB' -- srun $T/rank 1 2
echo \$? >status.new; mv status.new status
END
submit="cd $T/b && sbatch -n 1 -o out job"
printf '#!/bin/sh -e\n%s\n' "$K launch -- srun $T/model 3" >a/script; chmod +x a/script
control || echo "$submit" >>a/script
sbatch -n 1 -D "$T/a" -o out --wrap "$run --output $T/a/stats.txt -- ./script; s=\$?; cp stats.txt finished; echo \$s >status" || no_setup sbatch
await test -s a/status
control && sh -c "$submit"
await test -e b/status
cat a/out b/out; ls -A a
[ "$(cat a/status)" = 0 ] && [ "$(wc -l <a/finished)" = 3 ] || no_setup "the first job"
cmp -s a/finished a/stats.txt && [ "$(cat b/status)" = 0 ] && right "the jobs stayed apart"
wrong "the finished job's output has $(wc -l <a/stats.txt) of its 3 rows, and the second job ended with $(cat b/status)"
