# image-some-copies-outlive-a-stop

Holds and revocations reach [the copies of images](../copies-of-images.md#the-second-form), and [a layer's other compressions](../unpacked-digests.md).

What is left is a layer whose bytes nobody has at its stop, and whose unpacked digest is not on record. The command says so.

- As a rule, nobody has fetched it, and upstream no longer serves it. Only a configuration then ties it to an unpacked digest, and that is its publisher's word: it could name the base layer of every image in the company. A second engineer agreed.
- It was erased before it was recorded. That takes a revocation under 0.5.0, or one while the layer is still being unpacked, with a leader that then fails or a store that gives no copy in 10 s. The revocation could wait for the record, but it is urgent.
- Unpacking it takes over 10 minutes, as for a decompression bomb.

A token with prefixes stops other compressions only in its own repositories. That is the limit of the token, and the command says how to go beyond it.

An image with a stopped layer in another compression can be pushed, and only its pulls and starts are refused. That layer's blob is still served by its own digest.

An independent tester read this. The first point stands. The other two are choices, not limits: the revocation could take effect at once while only the erasing waits for the record, and the 10 minutes could be more. Both would keep revoked bytes for longer.
