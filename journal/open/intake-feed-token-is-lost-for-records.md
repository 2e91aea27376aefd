# intake-feed-token-is-lost-for-records

- **How it shows:** `Feed` reads no record of `modified_id.csv?token=a` from a server that wants the token for every file. `urljoin` drops the query.
- **Attempt:** Ask for records and `all.zip` with the query, and without it after a refusal, since it may sign the index alone. A test of both cases passed. [The patch](intake-feed-token-is-lost-for-records.patch) is not applied, since `tests/intake` and `tests/mirror` have not run to their end with it.
