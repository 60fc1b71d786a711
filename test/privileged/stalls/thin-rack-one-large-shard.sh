#!/bin/bash
# Three working racks of four nodes, and a rack of four spares. One rank has 8 MiB and the others 8 KiB. Its rack's uplink drops to 8 Mbit/s.
# Wrong: each save now takes 9 s and not 0.1 s, but that is put down to the shard's size. Nothing is called sick, and the spares stay idle.
# Right (faults.md: a domain that "holds up checkpoints" is replaced): the job has its pace again within 90 s.
# With CONTROL=1 every rank has 2 MiB.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
cat >model <<END
#!/bin/bash
if [ -n "$CONTROL" ]; then KB=2048; elif [ "\$KEDGE_RANK" = 5 ]; then KB=8192; fi
exec "$T/rank" "\$@"
END
chmod +x model
KB=8 job_on 4,4,4,4 4 ./model
thin 1 8mbit; began=$SECONDS first=$(newest_saved)
saves 30 90 && right "30 more were saved in $((SECONDS - began)) s"
tell
wrong "only $(($(newest_saved) - first)) checkpoints were saved in 90 s, and the thin rack was not replaced"
