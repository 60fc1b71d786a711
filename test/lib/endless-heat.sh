# examples/c/heat.c as ./model, in the current directory. It computes without end until a node is lost, and then goes a little further.
# The script defines `lose_node`, and `unbroken STEPS`, which runs ./heat on as many ranks with no fault. The job's log is ./log.
printf '%s\n' '#include <mpi.h>' '#include <unistd.h>' '#define MPI_Sendrecv(...) (usleep(2000), MPI_Sendrecv(__VA_ARGS__))' >"$T/paced.h"
${MPICC:-mpicc} -O2 -o heat -include "$T/paced.h" "$ROOT/examples/c/heat.c" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "no model"
cat >model <<'EOF'
#!/bin/sh
echo "${PMI_RANK:-${OMPI_COMM_WORLD_RANK:-$SLURM_PROCID}} $(hostname)" >>"places.$KEDGE_LAUNCH"
[ "$KEDGE_LAUNCH" != 1 ] || exec ./heat 1000000000 "$@"
until [ -s last-step ]; do sleep 0.1; done
exec ./heat "$(cat last-step)" "$@"
EOF
chmod +x model

has_logged() { grep -qsE "$1" log; }
newest_step() { ask list "max(c['step'] for c in j if c['state'] in ('saved', 'durable'))"; }
# survives_lost_node: the job writes its exit status to ./status. Only the lost node's ranks may move, unless the script sets in_order.
survives_lost_node() {
  local saved last resumed
  saved=$(within 120 newest_step) || wrong "the job does not save: $(cat log)"
  lose_node
  within 120 has_logged 'launch 2' || wrong "the job is not launched again: $(cat log)"
  last=$(($(within 120 newest_step) + 150))
  echo $last >last-step
  within 120 test -s status && [ "$(cat status)" = 0 ] || wrong "the job does not finish: $(cat status log)"
  resumed=$(grep -oP '^starting at step \K[0-9]+' log | tail -n 1)
  ((resumed >= saved)) || wrong "step $saved was saved, and the job resumed from $resumed: $(cat log)"
  has_logged "launch 2: .* ranks on $(sort -n places.2 | cut -d' ' -f2 | uniq | xargs | sed 's/ /, /g')$" || wrong "the ranks are not where they were placed: $(cat places.2 log)"
  [ -n "${in_order:-}" ] || [ "$(sort places.1 | sed "$(sed -nE 's|.* (\S+) takes the place of (\S+)$|s/ \2$/ \1/|p' log)")" = "$(sort places.2)" ] || wrong "other ranks have moved: $(tail places.? log)"
  unbroken $last >whole 2>&1 && grep -q "^step $last digest" whole || no_setup "no unbroken run: $(cat whole)"
  grep -qxF "$(grep "^step $last digest" whole)" log || wrong "the job does not end as an unbroken run does: $(cat whole log)"
}
