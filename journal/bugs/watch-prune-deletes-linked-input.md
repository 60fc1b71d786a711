# watch-prune-deletes-linked-input

Script: `test/privileged/watch/watch-prune-deletes-linked-input.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The script links a spin-up's directory in as `day100`. `--prune` follows the link and deletes the files in the user's archive. No checkpoint has them. Status 0.

**Cause,** by the finder's reading. `eachOf` enters links (watched/listing.go:100), and `prune` removes what it visits (watched/prune.go:29).

**Fix.** None has been tried yet, and the script is expected to fail.
