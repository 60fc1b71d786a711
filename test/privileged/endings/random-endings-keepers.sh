#!/bin/bash
# A random campaign, as an ordinary user at a site with PrivateData and no accounting. With CONTROL=1 there are no faults.
# A chain with keepers is halted as it stops for a warning, and is killed as it stops for a halt.
# Right (docs/reference/notify.md and slurm.md): after each round it goes on, was stopped by a person, has finished, or has told the user.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc libfuse3-dev fuse3 pkg-config.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm endings
campaign 356 2
