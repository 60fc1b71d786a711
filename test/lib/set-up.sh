# Jobs of programs/weights.c, whose set-up is remembered. Each has a directory $D, with its cluster and its log.
need local
build weights.c
export T

# begin NAME [AGENT-FLAG...]: makes that directory the current one, with a cluster of four nodes and a spare.
begin() {
  D=$T/$1; C=$D/k S=$D/k/store
  mkdir "$D" && cd "$D" || no_setup "no directory"
  echo 1 >input; touch hold log
  export OMPI_MCA_orte_tmpdir_base=$D # of two mpiruns that make the same directory at once, one fails
  cluster up --nodes 4 --racks 4 --spares 1 -- "${@:2}"
}
# launch COMMAND...: runs a job of six ranks in the background, as $job.
launch() { "$K" run --dir "$C" --ranks 6 --spares 1 --max-failures 6 -- "$@" >>"$D/log" 2>&1 & job=$!; }
are_held() { [ "$(find "$D" -maxdepth 1 -name "held-$1-*" | wc -l)" = 6 ]; }
# held LAUNCH: waits until all of its ranks stand at their HOLD.
held() { within 110 are_held "$1" || wrong "${D##*/}: launch $1 does not get on: $(cat "$D/log")"; }
spread_count() { op events 2>/dev/null | grep -c 'is held in two domains'; }
is_spread() { [ "$(spread_count)" -ge "$1" ]; }
# spread COUNT: waits until the leader has said so often that the set-up is in two domains.
spread() { within 110 is_spread "$1" || wrong "${D##*/}: the set-up is not in two domains: $(op events)"; }
# all LAUNCH WORDS: fails unless all six ranks of that launch have said so of their set-up.
all() { [ "$(grep -c "^launch $1 rank . $2 " "$D/log")" = 6 ] || wrong "${D##*/}: not all of launch $1 has $2: $(cat "$D/log")"; }
# finish: lets the job run to its end.
finish() { rm "$D/hold"; wait "$job" || wrong "${D##*/}: the job fails: $(cat "$D/log")"; }
# episodes FUNCTION...: runs each beside the others.
episodes() {
  local name pids=() pid
  for name; do "$name" & pids+=($!); done
  for pid in "${pids[@]}"; do wait "$pid" || exit; done
}
