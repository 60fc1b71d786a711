# thawed-veloc-replaces-original

Script: `test/privileged/veloc/thawed-veloc-replaces-original.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A replaced rank wakes after the job has finished, and puts its older version at the original path. A restart through Kedge is still right.

**Cause,** by the finder's reading. persistent.c:105, `move_to_original`: nothing asks whether the run is still current.

**Fix.** None has been tried yet, and the script is expected to fail.
