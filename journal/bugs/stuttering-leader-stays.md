# An idle leader that kept standing still kept the lead

Script: `test/privileged/stalls/stuttering-leader-stays.sh`. A model saw it on the real programs, and another made it repeat.

**How it showed.** Its agent was stopped for 0.7 s at a time, which is too short for an election. It still led after two minutes. An earlier trial had 26 saves in 33 s, where the job's pace allows about 100.

**Cause.** Only a node's own checkpoints could show it to be slow, and a spare has none. This was left once, since a healthy leader on a busy machine is late too.

**Fix.** Each node reports for how many of its last eight beats it woke over 250 ms late. A leader with no ranks is doubted if that is four or more, while it is none for every other voter. On a busy machine they are late as well. It then hands over, and is not given the lead for 5 minutes, which doubles each time.

It is not called sick. A leader of thousands could be late from its own work, and each successor would then be lost as a spare.

**Cost.** Such a busy leader may pass the lead on in vain, once for each idle voter and rest. That is reasoned, and was not seen.
