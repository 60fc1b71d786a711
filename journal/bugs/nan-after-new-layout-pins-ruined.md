# A blow-up in the first checkpoint on other ranks costs every clean checkpoint

Script: `test/e2e/pins/nan-after-new-layout-pins-ruined.sh`. A model found it, as a tester.

**How it shows.** An array with a fixed mask of NaNs gains a few more just after the job has resumed on fewer ranks. Kedge notices one checkpoint late, pins the ruined one, and deletes the clean ones.

**Cause.** Counts on different numbers of ranks were never compared exactly, so a gain needed a quarter of the mask. Only a mask that moved had a calm point to fall back on.

**Fix.** Counts of as many values are compared exactly, whatever the ranks. Where the values differ, the checkpoint before becomes the mask's calm point. Retention keeps that until an exact comparison shows no rise, and a blow-up keeps and names it. The script has both kinds of array. The story of other halos in `blowup_test.go` had as many values before as after, which other halos do not give, and now has more.

**Cost.** One more checkpoint stays in the store until the next save, or for as long as an array with NaNs changes its size at every save. NaNs that come just as the halos change, and have not spread by the next checkpoint, still pass for the mask: a count cannot tell them from it.
