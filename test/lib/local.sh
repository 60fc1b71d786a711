# A cluster of `kedge local`, which makes its own store. It is in $T/k, or in $C if the script sets that.
S=$T/k/store op_limit=110
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none
export OMPI_MCA_orte_tmpdir_base=$T OMPI_MCA_btl_vader_backing_directory=$T OMPI_MCA_btl=self,vader OMPI_MCA_mpi_yield_when_idle=1

# cluster VERB [ARGUMENT...]: `kedge local VERB`, as a step of the set-up.
cluster() {
  local store; store=$(tail -n 1 "${C:-$T/k}/run/store-addresses" 2>/dev/null)
  "$K" local "$1" --dir "${C:-$T/k}" "${@:2}" >>"$T/cluster.log" 2>&1 || no_setup "kedge local $*: $(tail -3 "$T/cluster.log")"
  # An earlier release's `down` may return while its store still has the port.
  [ "$1" != down ] || [ -z "$store" ] || await is_closed "$store"
}
is_closed() { ! (: <>"/dev/tcp/${1/://}"); }
# on COMMAND...: runs it on the cluster. If $K is an earlier release's, that is the `kedge` on its PATH too.
on() { PATH=${PATH/"$PREFIX/bin"/${K%/*}} timeout -s KILL 110 "$K" local exec --dir "${C:-$T/k}" -- "$@"; }
# ranks COUNT COMMAND...: the same, under mpirun.
ranks() { PATH=${PATH/"$PREFIX/bin"/${K%/*}} timeout -k 5 110 mpirun -n "$1" "$K" local exec --dir "${C:-$T/k}" -- "${@:2}"; }
