# A thawed VeloC rank replaced the newest file

Script: `test/privileged/veloc/thawed-veloc-replaces-original.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A replaced rank wakes after the job has finished, and puts its older version at the original path. A restart through Kedge is still right.

**Cause,** by the finder's reading. persistent.c:105, `move_to_original`: nothing asks whether the run is still current.

**Fix.** Each copy has a partial name of its own, which a later run deletes, and is renamed only while its token is still the one that is due.
