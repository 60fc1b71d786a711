#!/bin/bash
# A model with LLVM's C++ library prints a header with stdio, and its rows through an unsynced cout. Its standard output is a file of --output.
# It is killed two steps after a checkpoint. Wrong: rows are missing, and the job exits with 0.
# Right: each step once, and a refusal if the rows go through an ofstream. CONTROL=1 tries only cout.
# Needs: libc++-dev libc++abi-dev
. "$(dirname "$0")/../../lib/lib.sh" run
link() {
  c++ -nostdinc++ -isystem /usr/include/c++/v1 -c -o "$T/model.o" "$HERE/$1" &&
    cc -o "$T/model" "$T/model.o" -Wl,--defsym=print_step=main -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge -lc++ || no_setup "cannot build"
}
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"; run_flags[1]=$S
  run --ranks 1 --max-failures 2 --output own -- sh -c "exec ../model $1" >../log 2>&1
}
export CPATH=$P/include
link mixed-printer.cc
job 'cout >own' && [ "$(xargs <own)" = "header $(seq 20 | xargs)" ] && grep -q 'launch 2' ../log || wrong "cout left $(xargs <own): $(cat ../log)"
control && right "each step is there once"
link hoarder.cc
! job ofstream && [ ! "$(steps durable)" ] && grep -q kedge_output_path ../log || wrong "an ofstream was not refused: $(cat ../log)"
right "no row was lost"
