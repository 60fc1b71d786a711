# The library of the script tests. A script begins with
#
#   . "$(dirname "$0")/../../lib/lib.sh" [own-mounts] [own-network] [PART...]
#
# and is then in a fresh directory, $T, which goes with all its processes when the script ends. Each PART is a file beside this one.
# own-mounts and own-network give the script namespaces of its own, and need root.
#
#   $P  the install under test      $K  its kedge command      $S  the store      $OLD  the install that the header asks for
#   $HERE  the script's directory   $PROGRAMS  the programs that several directories use   $ROOT  the repository
HERE=$(cd "$(dirname "$0")" && pwd) LIB=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
PROGRAMS=$LIB/programs ROOT=${LIB%/test/lib}
P=${PREFIX:?start the script with go run ./test/run} K=$P/bin/kedge
unset KEDGE_STORE KEDGE_SOCKET KEDGE_CONFIG KEDGE_LOCAL_DIR KEDGE_RUN KEDGE_REPLACE KEDGE_SNAPSHOT
# The tests need the system's python3, with its packages. A script that runs another may put its own directory before these.
[[ :$PATH == *":$P/bin:/usr/bin:"* ]] || PATH=$P/bin:/usr/bin:$PATH:/usr/sbin
export HERE PYTHONPATH=$P/share/kedge/python PYTHONDONTWRITEBYTECODE=1
# MPI_Finalize waits only briefly for mpirun, which after a stall believes that it was never called.
export OMPI_MCA_orte_allowed_exit_without_sync=1

# need PART...: loads the parts that are not loaded yet.
need() {
  local part
  for part; do [[ $loaded == *" $part "* ]] || { loaded+="$part "; . "$LIB/$part.sh"; }; done
}
loaded=" own-mounts own-network " wanted=" $* "
need verdicts sandbox build store "$@"
