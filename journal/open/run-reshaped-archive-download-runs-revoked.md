# run-reshaped-archive-download-runs-revoked

It came with [leaving curl's archives to the gate](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate), and 0.6.0 refused these. The gate knows a download only by the digest of curl's whole output, and tar unpacks an archive with bytes added or missing before it complains.
`is_watched` asks whether curl writes just one answer only if its pipe is known to feed code. The test shows `-w`, and the tester saw the other forms.

The tester proposed to ask that for each URL that ends as an archive does, whatever the output is. That was not tried.
