# run-uv-proxy-setting-refuses
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** every uv was refused as unsafe if its settings had `http-proxy`, `https-proxy` or `no-proxy`.
- **Cause:** those settings outrank the proxy's variables, and no option replaces them.
- **Fix:** such a uv gets `--config-file` with all its other settings. See [the design](../judging-what-is-left.md#a-proxy-in-uvs-settings).
- **Test:** tests/installers/test_uv_proxy.py, and the path `own_proxy` in tests/installers/test_python_paths.py
- **Cost:** a uv that is started by its path is still refused. As with pip's setting, the agent reaches other hosts by the proxy in the variables, not by that one.
- **Attempt to break it:** an independent tester compared uv's lockfiles and output with and without such a setting, for overrides, named indexes, folders of links and other settings, and asked for a revoked package from another index. That found run-uv-proxy-setting-alters-header, and no leak.
