# A launch whose every save is refused for its title runs on

A model wrote `test/privileged/outputs/refused-title-wastes-launch.sh` as it fixed [the same bug in a short job](reopened-title-stops-all-saves.md), which has the cause, the fix and its cost. Before the fix, the launch computed in vain until the script ended it.
