"""pip, uv and Poetry under `keel run`."""
