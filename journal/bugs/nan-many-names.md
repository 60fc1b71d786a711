# Shrinking masks hid a first NaN among many arrays

Script: nan-many-names. A model that tested the known limits found it.

**How it showed.** With 4,000 patches whose masks shrank, the first NaN in another array caused no pin.

**Cause.** Past 1,024 names, arrays are counted in groups, and the group's sum still fell.

**Fix.** A group also counts how many of its regions have any NaN, and a rise of that number is a gain. Once that number has fallen eight times, only the sum counts, as for a moving mask.

**Tests.** `TestShrinkingMasksInItsGroupDoNotHideAFirstNaN`, and the script, which fails on 0.3.0. **Cost.** Two more numbers for each name in reports and records.

**What remains.** If more members of a group lose their last NaNs at one checkpoint than get their first, the gain is hidden. [One for one](nan-arrays-cancel.md) is seen. The group's calm point still covers NaNs that go on to spread.
