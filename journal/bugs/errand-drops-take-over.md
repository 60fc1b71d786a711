# An errand dropped `--take-over` in silence

Scripts: `keeper-job.sh`, `keeper-job-refused.sh` and `keeper-job-runs-out.sh` in `test/e2e/launch`, and `keeper-job-in-a-chain.sh` and `keeper-job-after-scancel.sh` in `test/privileged/slurm`. A model found it while it tried a hand-over to a few nodes.

`kedge run --take-over -- kedge drain --wait` was meant to drain a job from other nodes. An errand drops the settings that are meant for a model, and could not tell them from flags on its command line. So it asked for nothing, and failed because the store was in use.

`kedge run` now knows which flags were typed. It refuses `--take-over` for an errand, and names any other that has no effect. What was wanted is now [a small job of keepers](../small-job-of-keepers.md).
