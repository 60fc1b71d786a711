# Follows a `kedge run` in the background, on the local cluster.
need local
# begin ARGUMENT...: starts `kedge run`, whose output is in the file log.
begin() {
  rm -f finish; : >log
  timeout -k 10 110 "$K" run --dir "$T/k" "$@" >log 2>&1 &
  job=$!
}
said() { grep -qE "$1" log; }
# expect PATTERN: waits for the job to say that.
expect() { within 100 said "$1" || wrong "the job did not say '$1': $(story)"; }
story() { grep -v '^saved step' log | cut -c1-300; }
launches() { grep -c ' launch [0-9]*: ' log; }
# last_nodes prints those of the last launch.
last_nodes() { sed -n 's/.* launch [0-9]*: .* ranks on //p' log | tail -n 1; }
# ends STATUS: waits for that.
ends() {
  wait "$job"
  local status=$?
  story
  [ $status = "$1" ] || wrong "status $status"
}
