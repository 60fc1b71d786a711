# A whole NetCDF set with a field that is masked everywhere is never saved, and ends the job

Script: `test/privileged/watch/watch-netcdf-masked-field-ends-job.sh`.

A model found it. The class is PROMISE, and the trigger is plain use, with the check and patterns of examples/watch/coupled.sbatch. Release 0.5.0 did not have it; a471578c brought it.

Kedge promises to save each finished set that passes its check, and a job that follows a shipped recipe should still work.

Once a field such as ice thickness is all `_FillValue`, no set is saved, and the job ends with 70, which can be months into the simulation. The message does suggest a command as `--check`.

`isUnwritten` in internal/launch/complete/filled.go takes such a variable for unwritten, and `differences` in internal/launch/watched/whole.go calls the set short. A second trial gave the same end with no `--check`, for a variable with no `_FillValue` whose last cell alone became masked.

**Fix.** A set of full size with fewer written variables now only waits. It is saved once another set has the same number, or the program exits with 0, since a masked field lasts and a writer's death does not. A smaller one is still short. The cost is one unsaved set at each such change. Two writers that die in the same variable pass, as they did in 0.5.0.
