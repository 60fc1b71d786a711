#!/bin/bash
# In a Slurm job of five nodes, `kedge run --hosts` names the last two, with a remote shell and without.
#
# Right: srun's ranks run on those, and only those get agents. A host that the job lacks is refused.
# Needs: slurm-wlm munge iproute2 util-linux.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
printf '#!/bin/sh\nh=$1; shift; exec srun --overlap -N1 -n1 -w "$h" sh -c "$*"\n' >onhost
printf '#!/bin/sh\necho $SLURMD_NODENAME >>$1\n' >where
chmod +x onhost where
new_store other
submit_on_five "kedge run --store $S --hosts n3,n4 --shell $T/onhost -- srun --overlap -N2 -n2 ./where shell &&
  kedge run --store other --hosts n4,n3 -- srun ./where plain && ! kedge run --store other --hosts n4,n7 -- srun ./where stranger"
within 200 test -s status || no_setup "the job did not end: $(cat job.out)"
cat job.out
for ran in shell plain; do [ "$(sort -u $ran | xargs)" = "n3 n4" ] || wrong "the ranks ran on $(xargs <$ran)"; done
[ "$(echo disk-n*/kedge)" = "disk-n3/kedge disk-n4/kedge" ] || wrong "other nodes had agents"
[ "$(cat status)" = 0 ] && grep -q 'n7 is not a node' job.out || wrong "a stranger was not refused"
right "the ranks ran on the hosts"
