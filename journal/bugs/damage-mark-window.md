# damage-mark-window

Script: `test/privileged/copies/damage-mark-window.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Damage is found on a disk that has turned read-only, while the other holder is paused. After a restart it is forgotten, and the loss of one node loses the checkpoint.

**Cause,** by the finder's reading. The only lasting note is on the damaged disk, and its failure is ignored (internal/node/holdings/damage.go:45). So the window is as long as the disk is sick, and not one sync.

**Fix.** None has been tried yet, and the script is expected to fail.
