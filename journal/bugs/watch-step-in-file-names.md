# Whole sets were passed over if their files had the step in their names

Script: `watch-step-in-file-names.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** Under `--watch 'output_{step}'`, with files such as `output_00003/amr_00003.out00001`, two sets of three were not saved, and the finished job ended with 70.

**Cause.** A part was known by its path less the pattern's label. So each set lacked every part of the one before.

**Fix.** When a part has gone, a new one stands for it if the two names differ only in the label. To take the label out of every name was rejected: `rank_3.dat` would change its name in the set 3.

**Test.** The script, and three stories in `TestWhichSetsAreSaved`.

**Cost.** Such a set keeps an index of its names. The rule that a set needs the files of the job's input does not reach these files.
