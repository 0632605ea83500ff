# The store's clock appeared to be ahead

The code assumed that S3 truncates `Last-Modified` to seconds. A public recording of Amazon S3 (the conformance tests of google/go-cloud)
shows it rounded up. The store's clock then led by up to 1 s, over the 500 ms that a controller allows, and without a log quorum a restore
to a relative time was refused until that controller restarted.

The reading now subtracts 1 s, and the upper tolerance is 3 s, which is right for either rounding. The local store rounds up, so every
cluster test runs the case that failed.
