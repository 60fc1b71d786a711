# A branch that set its steps back took its original's legs again

Script: `test/e2e/workflow/replacing-branch-takes-originals-legs.sh`. A model found it, as a tester of the fixes to legs after release 0.7.0, which did not have it.

**How it showed.** A branch counted its legs anew, and its leg 1 set the steps back with `KEDGE_REPLACE`, to between the ends of two legs of the original. With that leg half done, a request for leg 2 gave 0 with nothing run, and leg 3 ran from the middle of leg 1.

**Cause.** A launch is kept under the ID of the newest finished leg. The replacement took that leg back, so the next request read the launch after an earlier one, which was the original's.

**Fix.** A launch says whether it is of a first leg. Such a launch is also looked for under the legs that a replacement has taken back, and no leg before it counts. Writing the launch again at the replacement would miss a run that is killed at that moment. Telling a first leg by its name would mistake a leg that goes on after it was taken for finished.

**Cost.** One more field in the launch's record. After a replacement, one more small read for each leg that it took back, until the next leg has finished.
