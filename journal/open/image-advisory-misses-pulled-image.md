# image-advisory-misses-pulled-image

`by_digests` resolves only a tag's present image, and `image_in` knows one spelling of a repository.
The test shows the moved tag. 0.6.0 held no image, but raised an alert for each.

The tester [who found it](../bugs/image-advisory-misses-pulled-image.md) proposed to hold a stated digest under every name and a tag's former images too, and to alert whenever a record resolves to nothing. That was not tried.
