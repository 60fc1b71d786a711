# many-same-fields-never-save

Script: `test/privileged/bindings/many-same-fields-never-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With 5,000 `same` fields nothing is saved. The manual allows 65,536, and says that over 4,096 only fixes the count of ranks.

**Cause,** by the finder's reading. internal/format/atlas/chart.go:55.

**Fix.** None has been tried yet, and the script is expected to fail.
