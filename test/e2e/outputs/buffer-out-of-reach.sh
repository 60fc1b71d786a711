#!/bin/bash
# A C++ model never flushes its file of --output, and is killed two steps after a checkpoint. Its C++ library is shared, and then static.
# Wrong: it saves while rows wait in a buffer that Kedge cannot flush. Right: it is refused first, and has each step once if it writes through stdio.
# CONTROL=1 tries only the latter.
. "$(dirname "$0")/../../lib/lib.sh" run
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"; run_flags[1]=$S
  run --ranks 1 --max-failures 2 --output own -- sh -c "exec ../model $1" >../log 2>&1
}
for linked in "" -static-libstdc++; do
  c++ $linked -o "$T/model" "$HERE/hoarder.cc" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build"
  control || for way in ofstream 'unsynced >own'; do
    ! job "$way" && [ ! "$(steps durable)" ] && grep -q kedge_output_path ../log || wrong "$way was not refused: $(cat ../log)"
  done
  for way in stdio 'cout >own 2>&1'; do
    job "$way" && [ "$(xargs <own)" = "$(seq 20 | xargs)" ] || wrong "$way left $(xargs <own): $(cat ../log)"
  done
done
right "no row was lost"
