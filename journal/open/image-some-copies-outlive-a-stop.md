# image-some-copies-outlive-a-stop

Holds and revocations now reach the copies of images and artifacts: see [the decision](../copies-of-images.md#the-second-form).

What is left is a layer that the leader does not unpack. Its other compressions are then not stopped, and the command says so.

- Nobody has fetched the layer, and upstream no longer serves it. Only a configuration then ties it to its unpacked digest, and that is its publisher's word: it could name the base layer of every image in the company.
  While upstream serves it, intake unpacks it for the command, which then stops that digest with its own token. So intake needs no new right, and a second person's approval still applies.
  A hold carries that digest in an op of its own. It was first a new field of `Stop`, on the wrong guess that a default is not sent, and earlier leaders then refused every stop.
- It was pushed here, and unpacking takes over 10 s, or no store gives the bytes in that time. The stop is saved first, since it is urgent, and a revocation erases the bytes.
- The token has prefixes. The catalog cannot tell whose images the unpacked digest reaches.

The last two need each layer's unpacked digest, computed when it enters, in the index of digests. That is a new format of the catalog. It would also let a preview list such images.
Until then, an image with a stopped layer in another compression can be pushed, and only its pulls are refused. That layer's blob is still served by its own digest.

## A second engineer's check

By reading. The first case stands: only the bytes prove an unpacked digest, and trusting a configuration would let any publisher aim a stop at another's layer.
**The other two do not.** The cluster has had those bytes, so it could know, as this entry admits. They stay open for want of the new format, and not because nothing can be done.
