# image-podman-wrapper-pulls-against-the-builds-options

`pull_unjudged` passes on only some options, takes only "never" for no pull, and drops a `FROM`'s platform.
0.6.0 did not have it. The test shows the policy.

The tester [who found it](../bugs/image-podman-wrapper-pulls-against-the-builds-options.md) proposed to pass on the policy, the keys and the platform, and to take "false" for "never". That was not tried.
