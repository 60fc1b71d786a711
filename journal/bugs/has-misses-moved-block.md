# has-misses-moved-block

Script: `test/privileged/bindings/has-misses-moved-block.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** The ice goes from 2 of 4 ranks to 3 of 4. With the manual's own `kedge_has(k, 'ice')`, the new ice rank runs on from initial values, with no error. The old checkpoint is pinned.

**Cause,** by the finder's reading. As has-misses-moved-scalar.

**Fix.** None has been tried yet, and the script is expected to fail.
