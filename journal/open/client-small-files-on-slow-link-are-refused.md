# client-small-files-on-slow-link-are-refused

A mirror passes a small file on only whole, so its client sees no progress meanwhile. The test has one file of about 750 kB cross a link of 30 kB a second, under `--timeout 8`.
With the default timeout it takes [many files on a full link](../small-files-on-a-full-link.md#what-is-left).

A frame that says "still receiving" would end it. It changes the protocol, and a lying mirror could send it for ever, so it was not built.
