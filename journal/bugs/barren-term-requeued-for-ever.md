# A SIGTERM in every allocation requeued the job for ever

Script: `test/privileged/slurm/barren-term-requeued-for-ever.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** Each allocation got a stray `SIGTERM` before it had saved, and was requeued with nobody told. It was never released.

**Cause.** [That requeue](stray-term-ends-chain.md) was set after the test for progress, and went by the first signal alone.

**Fix.** A stray signal is judged once, after the agents have ended, from all the signals. The job is requeued if it has saved a later step, and otherwise `gave-up` is sent.
