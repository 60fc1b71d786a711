# An allocation is suspended at step 3, and the user runs the job to its end on other hosts. The old allocation is then resumed while the store hangs.
# It sets $finished to the steps of the finished output, and $rank to the old rank that writes it.
faulty_view
build late-protector.c
mkdir "$G/h5"
new_store "$T/view/store"
job=(timeout -k 10 240 "$K" run --store "$T/view/store" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0")
{ echo $BASHPID >"$G/h5/cgroup.procs"; exec "${job[@]}" --hosts h1,h2 -- env CONTROL="$early" "$T/model"; } >../old 2>&1 </dev/null &
within 120 test -e at-3 && "$K" drain --wait --store "$T/view/store" >/dev/null || no_setup "$(cat ../old)"
for pid in $(<"$G/h2/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || rank=$pid; done
old_is() { for h in 5 1 2; do echo "$1" >"$G/h$h/freezer.state"; done; }
old_is FROZEN
touch new-goes-on
"${job[@]}" --hosts h3,h4 -- env CONTROL="$early" KEDGE_LAUNCH=2 "$T/model" >../new 2>&1 </dev/null || no_setup "$(cat ../new)"
finished=$(xargs <history)
[ "$finished" = "4 5 6 7" ] || no_setup "the second run wrote $finished"
rm appended at-5 new-goes-on
control || touch ../hangs
old_is THAWED

# judge COMMAND...: waits for that, or for the end of the old job.
judge() {
  within 120 eval "$* || [ -z \"\$(cat $G/h5/cgroup.procs)\" ]" || no_setup "$(cat ../old)"
  cat ../old ../new
  [ "$(xargs <history)" = "$finished" ] && right "the finished output is as it was"
  wrong "the finished job's output now has steps $(xargs <history)"
}
