# An answer counts only if it is S3's own, for that call

## The problem

Stores sit behind proxies, which redirect or show a maintenance page. A 302 ended 3 of 3 replicas, and a page with
status 200 ended 2 of 3. The same page passed for an empty listing and for a finished delete.

botocore's parser takes any XML for any answer, and leaves out the fields that it does not find. After a redirect it
asks for the bucket's region with HeadBucket, and follows that call's redirect in the same way, without end.

## Options

| Option | |
|---|---|
| Add the errors seen to the list that is caught | The next odd answer raises another |
| Catch every exception of a request | The replica lives, but a redirect still costs hundreds of requests, and a page still passes for success |
| Require each answer's root element | It depends on every store naming them as Amazon does, and only SeaweedFS could be tried |
| **Catch everything, and require the fields that are read** | Each answer becomes a typed structure. A listing must say whether it is truncated |

Three things do not show in the parsed answer, so a hook checks them before the parser runs: a redirect, a delete's
status of 204, and the versioning document, which may rightly be empty. A 404 counts as "already deleted" only with
S3's code for it. botocore still corrects a wrong signing region, which a store reports with 400.

As a second guard, work on the stores that fails is logged and started again. Only damage to the catalog passes through.

A wrong guess: that each odd answer costs exactly one request. botocore takes a 200 that is not XML for a 500, and
tries once more.

## What is left

- An audit starts again at the first key after any failure, so a store that fails often is never audited to its end. [Fixed since](bugs/store-flaky-one-is-never-audited.md).
- A failed audit is reported as refused writes, and pauses the copying to that store.
