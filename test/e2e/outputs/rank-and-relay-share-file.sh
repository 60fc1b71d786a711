#!/bin/bash
# A rank writes its file of --output, and so does mpirun, tee or sed, with what the rank prints.
# Wrong: the job saves, though the relay's rows may still be on their way. Right: it is refused first.
# A shell that only waits for the rank is no relay, nor is another rank that only opens the file. CONTROL=1 tries only those.
# Needs: openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh" run
build two-ways.c
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_orte_tmpdir_base=$T
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"; run_flags[1]=$S
  run --ranks "${2:-1}" --max-failures 1 --output own -- bash -o pipefail -c "$1" >../log 2>&1 </dev/null
}
opened='until [ -e own ]; do sleep 0.01; done'
control || for script in 'mpirun -n 1 ../model 0 >>own' "{ $opened; ../model 0; } | tee -a own" "{ $opened; ../model 0; } | sed s/p/P/ >>own" \
  '{ ../model 0 2>&1 >&5 5>&- | cat; } >>own 5>&1 || ! cat own'; do
  ! job "$script" && [ ! "$(steps durable)" ] && grep -q 'a file of its own' ../log || wrong "$script was not refused: $(cat ../log)"
done
job 'exec >>own; ../model 0; true' && [ "$(sort own | xargs)" = "1 2 3 printed 1 printed 2 printed 3" ] || wrong "a wrapper: $(cat ../log own)"
job 'exec ../model 0' 2 && [ "$(xargs <own)" = "1 2 3" ] || wrong "two ranks: $(cat ../log own)"
right "only the relays were refused"
