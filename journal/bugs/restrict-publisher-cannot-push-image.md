# restrict-publisher-cannot-push-image

An independent tester found it. A token that could publish a restricted image, and not read it, got 403 on each request of a push. `mvn deploy` failed on its metadata likewise.

Every route required the right to read. Uploads no longer do. Such a publisher's `HEAD` is shown only blobs that have just been uploaded, and its request for `maven-metadata.xml` gets 404.

Test: `test_a_publisher_pushes_and_deploys_what_it_may_not_read` in `tests/cluster/test_restrict.py`.
