#!/bin/bash
# A random campaign, as an ordinary user at a site with PrivateData and no accounting. With CONTROL=1 there are no faults.
# A job with --requeue is halted twice, and is then killed.
# Right (docs/reference/notify.md and slurm.md): after each round it goes on, was stopped by a person, has finished, or has told the user.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev fuse3 pkg-config.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm endings
campaign 332 2
