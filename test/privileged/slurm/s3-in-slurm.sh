#!/bin/bash
# A job on a bucket is submitted with its secret in sbatch's --export, which Slurm hands on to each srun. It rehearses, and then runs.
# Right: both reach the bucket, and the secret is on no srun's command line.
# Needs: slurm-wlm munge iproute2 gcc minio-server.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm minio
start_minio; new_store; build_rank
mkdir bin work
printf '#!/bin/sh\necho "$@" >>/dev/shm/lines\nexec %s "$@"\n' "$(command -v srun)" >bin/srun; chmod +x bin/srun
cat >job <<END
#!/bin/bash -e
export PATH=$T/bin:$PATH AWS_ENDPOINT_URL=$AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID KEDGE_KEY_FILE=$KEDGE_KEY_FILE TMPDIR=$TMPDIR
$K rehearse --store $S --spares 0 --agent '--domain rack0 --memory 256MiB' -- srun -n 1 $T/rank upto4
$run --store $S --spares 0 -- srun -n 1 $T/rank 7
END
id=$(sbatch --parsable --chdir "$T/work" -o "$T/out" --export="AWS_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY" job) && within 200 over "$id" || no_setup "the job did not end: $(cat out)"
[ "$(state "$id")" = COMPLETED ] && [ "$(steps durable --store-only)" = 7 ] || wrong "the job failed: $(tail -n 8 out work/*/*.log)"
grep -q 'agent --store s3://' /dev/shm/lines || no_setup "no srun was seen"
! grep -F "$AWS_SECRET_ACCESS_KEY" /dev/shm/lines out || wrong "the secret is shown"
right "the secret went by its name"
