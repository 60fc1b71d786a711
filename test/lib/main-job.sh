# The ocean model on the store $S, through a lost rack, an outage of the store and a new allocation.
# The script defines store_down and store_up. With CONTROL=1 only the new allocation is left.
need local

# Each node's bundle has several of S3's parts.
ocean=("$K" ocean --width 1024 --height 2048)
newest() { ask list "max([0] + [c['step'] for c in j if c['state'] in ('$1', 'durable')])"; }
has_passed() { local step; step=$(newest "$1") && ((step > $2)); }
# goes_on STATE WHEN: waits until a checkpoint that is yet to be taken is in that state.
goes_on() {
  local from
  from=$(within 120 newest saved) || wrong "no answer $2: $(tail -n 20 "$T/first")"
  within 120 has_passed "$1" $((from + 20)) || wrong "nothing after step $from is $1 $2: $(op status; tail -n 20 "$T/first")"
  echo "at $SECONDS s, step $(newest "$1") is $1 $2"
}
is_over() { [[ $'\n'$(jobs -rp)$'\n' != *$'\n'$1$'\n'* ]]; }
# ends PID LOG: waits for that `kedge run`, and has its status. If it hangs, this shows what each part is doing.
ends() {
  within 150 is_over "$1" || wrong "the job does not end: $(tail -n 20 "$2" "$T"/k/logs/*; ps -eLo stat,wchan:24,args | grep -F "$K" | grep -v futex; op status)"
  wait "$1"
}
digest() { grep -o '"digest":"[^"]*"' "$1"; }

# main_job STORE [FLAG OF `kedge local up`...]
main_job() {
  local flags=(--store-at "$@" --nodes 4 --racks 2 --spares 2 --keep-durable 2) job reference durable steps
  S=$1
  cluster up "${flags[@]}"
  "$K" run --dir "$T/k" --ranks 4 -- "${ocean[@]}" --steps 1000000 --every 20 --pace 50ms >"$T/first" 2>&1 &
  job=$!
  goes_on durable "at the start"
  if ! control; then
    cluster kill --wipe rack1
    goes_on durable "after the lost rack"
    outage
    goes_on durable "after the outage"
  fi
  op halt >/dev/null || wrong "the job cannot be halted"
  ends $job "$T/first"
  grep -q 'stopped, to be resumed.* is durable' "$T/first" || wrong "the first allocation ends badly: $(tail -n 20 "$T/first")"
  durable=$(newest durable) steps=$((durable + 50))

  cluster kill --wipe all; cluster down; cluster up "${flags[@]}"
  "${ocean[@]}" --mode none --steps $steps >"$T/reference" &
  reference=$!
  "$K" run --dir "$T/k" --ranks 4 -- "${ocean[@]}" --steps $steps --every 20 >"$T/second" 2>&1 &
  ends $! "$T/second" || wrong "the second allocation fails: $(tail -n 20 "$T/second")"
  grep '"started"' "$T/second" | grep -q "\"step\":$durable\b" || wrong "it did not resume from step $durable: $(cat "$T/second")"
  op verify || wrong "the store is damaged"
  wait $reference && digest "$T/reference" >/dev/null || no_setup "no reference"
  [ "$(digest "$T/second")" = "$(digest "$T/reference")" ] || wrong "$(digest "$T/second"), where an unbroken run has $(digest "$T/reference")"
  right "it resumed from step $durable, and ended as an unbroken run does"
}

# Commands find the leader through the store, so during the outage only the job can tell of its saves.
saves() { grep -c '"saved"' "$T/first"; }
has_saves() { (($(saves) >= $1)); }
outage() {
  store_down
  within 120 has_saves $(($(saves) + 5)) || wrong "the job does not save during the outage: $(tail -n 20 "$T/first")"
  store_up
}
