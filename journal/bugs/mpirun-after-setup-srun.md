# An mpirun after a set-up srun gives ranks the files of others

Script: `review/mpirun-after-setup-srun`. A model that tested the fixes to Slurm found it. 0.3.0 has it too. **It is open**, and no fix has been tried.

**How it showed.** A watched script ran `srun mkdir`, and then its model under `mpirun`. A node died during the srun of a resumed run. Ranks went on from other ranks' restart files, and the job ended with 0.

**Cause.** [An mpirun that follows a plain srun](script-turns-to-mpirun.md) is taken for other work than the model, and is let through while the hosts are out of order. The exception is in `keepOrder`.

**What to try.** Drop that exception, or trust only the launcher whose ranks were seen to write a set.
