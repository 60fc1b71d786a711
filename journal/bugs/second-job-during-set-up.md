# A second job ran on the first one's agents during its set-up

Script: `test/privileged/launch/second-job-during-set-up.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A script is submitted twice, onto shared nodes, while the first model sets up. Both models run at once in one directory, and both jobs then die, with 70 and 3.

**Cause,** by the finder's reading. site.go:174 counts a Slurm job as busy only while ranks are connected.

**Fix.** An agent says whether it ends with a `kedge run`. One of another allocation refuses such agents, whether or not they have ranks.

**Cost.** None.
