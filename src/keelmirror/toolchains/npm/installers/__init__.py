"""npm, pnpm and Yarn under `keel run`."""
