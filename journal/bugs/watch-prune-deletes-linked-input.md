# `--prune` deleted the user's archive through a link

Script: `test/privileged/watch/watch-prune-deletes-linked-input.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The script links a spin-up's directory in as `day100`. `--prune` follows the link and deletes the files in the user's archive. No checkpoint has them. Status 0.

**Cause,** by the finder's reading. `eachOf` enters links (watched/listing.go:100), and `prune` removes what it visits (watched/prune.go:29).

**Fix.** Pruning never enters a link that has a label. It also spares any set whose files are all older than the launch, by their own file system's clock, which covers input that a script moves in. The cost is that a program which makes each set a link to another disk must prune that disk itself. `kedge files` and SCR's sweep follow no links.
