#!/bin/bash
# A script with `set -e` runs its model unless a file says that it is done, and then some post-processing, which fails once.
# It is started as `bash -c 'ulimit -c 0; exec ./job.sh'`. The relaunch skips the model, and ends well.
# Wrong: `kedge run` gives up with 70, and says to put set -e in the script. So does every later run of the same command.
# Right (run.md): 0, as in release 0.5.0. With CONTROL=1 the script is started directly.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
cat >job.sh <<'END'
#!/bin/bash
set -e
[ -e done ] || { KEDGE_RANK=0 KEDGE_SIZE=1 ../rank 10 20 durable; touch done; }
[ -e tried ] || { touch tried; exit 1; }
END
chmod +x job.sh
command=(bash -c 'ulimit -c 0; exec ./job.sh'); control && command=(./job.sh)
run --launcher --ranks 1 -- "${command[@]}"; status=$?
[ -e ./done ] || no_setup "the model did not finish"
run --launcher --ranks 1 -- "${command[@]}"; again=$?
[ $status$again = 00 ] || wrong "statuses $status and $again for a job that finished, and whose script has set -e"
right "status 0"
