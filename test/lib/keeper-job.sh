# Large jobs and small jobs of keepers, on made-up hosts. Each host is a domain of its own, and each log is NAME.log.
need run
unset KEDGE_SOCKET
run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts")
build counted-steps.c job/model
# With this, an allocation's store takes almost nothing.
no_drain=(--agent --drain-rate=10B/s)

# begin NAME FLAG...: starts `kedge run`, and sets $NAME to its process. That would give up its last lines if their file stalled, so they go through a pipe.
begin() { "$K" run "${run_flags[@]}" "${@:2}" > >(cat >"$1.log") 2>&1 & printf -v "$1" %s $!; }
# large NAME FLAG... and keepers NAME FLAG...: the same, on the hosts NAME1 to NAME4, or to NAME2.
large() { begin "$1" --hosts "$1[1-4]" "${@:2}" -- ./model 65536; }
keepers() { begin "$1" --hosts "$1[1-2]" --as-keepers "${@:2}"; }
logs() { tail -n 40 ./*.log; }
said() { grep -qsE -- "$2" "$1.log"; }
# says NAME PATTERN: waits for a line.
says() { within 100 said "$@" || wrong "$1 has not said '$2': $(logs)"; }
# ends NAME STATUS: waits for its end.
ends() {
  within 100 is_over "${!1}" || wrong "$1 has not ended: $(logs)"
  wait "${!1}"
  [ $? = "$2" ] || wrong "$1 has not ended with $2: $(logs)"
}
is_over() { ! kill -0 "$1" 2>/dev/null; }
# save_up_to NAME STEP
save_up_to() { seq "$2" >steps.new; mv steps.new steps; says "$1" "saved step $2"; }
# last_epoch: the newest that has a lease.
last_epoch() { ls "$S/lease" | grep -x '[0-9]*' | sort -n | tail -n 1; }
# is_claimed_after EPOCH
is_claimed_after() { (($(last_epoch) > $1)); }
