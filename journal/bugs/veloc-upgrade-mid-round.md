# A VeloC job that 0.3.0 left in the middle of a round could not name its common version

Scripts: veloc-upgrade-mid-round and veloc-upgrade-uneven-names. A testing model saw it, and one that reviewed the VeloC fixes wrote the first script.

**How it showed.** Under 0.3.0 a program crashed between `ocean` 30 and `ice` 30. After the upgrade it asked for `ocean` 20, and was told that this is not kept. It fails under 0.3.0 too.

**Cause.** The checkpoint of `ice` 20 carries `ocean` 20, but a label of 0.3.0 does not say so. The library can read the entries only of the checkpoint that a restore would take.

**Fix.** If no label has the version, and 0.3.0 left another name at exactly that version, the library goes back to that name's checkpoint and reads its entries.
If they lack the version, it returns the job to where it was, and the restart fails as before.

**Tests.** The first script failed before. The second has names that only look like a round, and shows that no wrong data is given and that the job stays at its step.

**Cost.** In that second case `VELOC_Restart_test` names a version that the restart then fails to find, and two rollbacks leave pins.
