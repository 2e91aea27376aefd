# intake-import-hides-why-it-cannot-list

- **Cause:** Any failure of the request for a registry's list was taken for "has no list".
- **Fix:** A missing or wrong login, a server's error and a closed port are named, with exit 1.
- **Test:** `test_a_registry_that_gives_no_list_is_told_from_one_that_has_none`
