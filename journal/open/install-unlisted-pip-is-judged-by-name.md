# install-unlisted-pip-is-judged-by-name

An environment's pip that was upgraded without keel records no digest. If neither the catalog nor an upstream has that release, nothing ties it to a `sha256:` that was revoked. An independent tester showed this for [the exemption of such a pip](../unknown-origin.md#comparing-files).

`keel install` passes it with a warning, and starts it if it hands the install over to pip. Refusing it is the only fix, and refused every install into such an environment. The rule on unknown origin lets a fresh environment's pip work, and one from
`venv --upgrade-deps` cannot be told from any other. With an upstream for PyPI, or once that release is published, it is compared like any package. A stop by name always reaches it.
