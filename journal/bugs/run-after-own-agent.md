# A local run was refused after an agent had been tried by hand

A model found it as a new user of 0.4.0. `run-after-own-agent.sh` shows it. `kedge run` started no agent for a store whose last agents belonged to no allocation, since those may return with checkpoints.

**Fixed** for a sole agent on this machine, of a job that has never saved, which can have none: no rank hears of a save before the store log names the job (`JobStored`). Once it has saved, the refusal stays: a new agent with another `--dir` would pass over what only the old one's disk has.
