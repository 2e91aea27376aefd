# golang-public-module-brings-revoked-private

- **Found by:** a tester's lead.
- **How it showed:** `go run PUBLIC@VERSION` by its path, with its own `GOPRIVATE`, fetched a revoked private dependency from its repository.
- **Cause:** It was led to the agent only if it named a private module itself.
- **Fix:** Any such Go that chooses versions is led there. See [the design](../builds-that-escape.md).
- **Test:** tests/golang/test_go_command.py::test_a_go_that_is_started_by_its_path_asks_about_private_modules
- **Cost:** It is refused valid private dependencies too, and with its own `GONOPROXY` at once. Started by name, it works.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
