#!/bin/bash
# A rank writes its file of --output, and what it prints goes to a reader that has written nothing yet, and could mean it for that file.
# Wrong: the job saves. Right: it is refused first, but not if the rank prints to a file or to `kedge run`. CONTROL=1 tries only those.
# Needs: openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh" run
build two-ways.c
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_orte_tmpdir_base=$T OMPI_MCA_rmaps_base_oversubscribe=1
run_limit=200
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"; run_flags[1]=$S
  run --max-failures 1 --output own "$@" 2>&1 </dev/null | cat >../log
  return "${PIPESTATUS[0]}"
}
refused() { control || { ! job "$@" && [ ! "$(steps durable)" ] && grep -q 'passes through another process' ../log; } || wrong "$* was not refused: $(cat ../log)"; }
accepted() { job "$@" && [ "$(xargs <own)" = "1 2 3" ] || wrong "$*: $(cat ../log)"; }
refused --ranks 1 -- bash -c 'lines=$(../model 0)'
refused --launcher -- bash -o pipefail -c 'mpirun -n 1 ../model 0 | sort'
refused --launcher -- bash -o pipefail -c 'kedge launch -- mpirun -n 1 ../model 0 | sort'
refused -- mpirun -n 1 bash -c 'exec ../model 0 2> >(sort)'
refused -- mpirun -n 1 ../model 0 : -n 1 bash -o pipefail -c '../model 0 | sort'
refused -- mpirun -n 1 python3 -c 'import pty; exit(pty.spawn(["../model", "0"]) != 0)'
accepted -- mpirun -n 2 sh -c '../model 0 & wait $! 2>/dev/null'
accepted --launcher -- sh -c 'kedge launch -- mpirun -n 1 ../model 0 >printed'
accepted --launcher -- sh -c 'mpirun -n 1 sh -c "../model 0 >printed 2>/dev/null" | sort'
right "only the ranks with a reader were refused"
