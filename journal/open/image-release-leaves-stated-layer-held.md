# image-release-leaves-stated-layer-held

`_hold_stated` saves a separate hold, of which the release knows nothing.
0.6.0 did not have it.

The tester [who found it](../bugs/image-release-leaves-stated-layer-held.md) proposed that the release ends that hold too, or names it. That was not tried.
