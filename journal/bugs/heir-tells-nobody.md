# A run that had taken the job over gave up in silence

Script: `test/privileged/slurm/heir-tells-nobody.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** A `kedge run --take-over` later ran out of nodes and stopped for good, and `--notify` got no `gave-up`.

**Cause.** The flag was read as "the job goes on elsewhere", though it stays set after the launch.

**Fix.** It means that only until the first launch.
