#!/bin/bash
# A job is rehearsed in Slurm. Another user of the node sees kedge-rehearsal-N-unbroken in the temporary directory, and makes kedge-rehearsal-N-resumed.
# Wrong: Kedge takes that user's directory for the job's private TMPDIR, and keeps its own launch files there.
# Right (promise 10): each run's TMPDIR is the owner's, or the rehearsal is refused. With CONTROL=1 nobody takes the name.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
build_rank
chmod 1777 own; mkdir job; cd job
cat >script <<END
#!/bin/sh -e
stat -c %u "\$TMPDIR" >>/dev/shm/owners
until [ -e /dev/shm/go ]; do sleep 0.1; done
$K launch -- srun $T/rank upto8
END
chmod +x script
sbatch -n 1 -o "$T/out" --wrap "$K rehearse --agent '--domain rack0 --memory 256MiB' -- ./script; echo \$? >$T/status" || no_setup sbatch
await test -e /dev/shm/owners
first=$(echo "$T"/own/kedge-rehearsal-*-unbroken)
control || [ ! -e "$first" ] || setpriv --reuid 61002 --regid 61100 --clear-groups mkdir -m 777 "${first%unbroken}resumed"
touch /dev/shm/go
await test -e "$T/status"
cat "$T/out"
grep -qx 61002 /dev/shm/owners || right "every TMPDIR was the owner's"
wrong "the job ran with a TMPDIR that another user owns, and the rehearsal gave $(cat "$T/status")"
