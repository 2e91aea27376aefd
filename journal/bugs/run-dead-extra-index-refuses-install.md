# run-dead-extra-index-refuses-install

- **How it showed:** While an extra index or a page of links was down, every public package was refused unless its hash was locked.
- **Cause:** That index might have had a project of the same name. [Passing over it](run-page-of-links-gives-public-namesake.md) gave a stranger's package.
- **Fix:** `index-names` in `client.toml` says which names it has. While it fails, only those are refused. While it answers, it is compared as before, so a list that is out of date matters only in an outage.
- **Still open** without that setting, since nothing on the machine then knows what the index has.
- **Not chosen:** Taking the names from `--upstream-names`. Clients do not get them, and adding them to intake's announcement would change what 0.5.0 reads.
- **Test:** tests/intake/test_stated_names.py
