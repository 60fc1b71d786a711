# One short set counted as two

Script: doubted-twice. A model that followed up other testers' leads found it.

**How it showed.** A set that was looked at again for each late file used up the doubts, so the second short set was saved.

**Cause.** Each look added to a list of doubts, and any save cleared it.

**Fix.** The doubt is a mark on the set, and the row is counted from the marks.

**Test.** The script and the story "a stump that is looked at twice".

**Cost.** None.
