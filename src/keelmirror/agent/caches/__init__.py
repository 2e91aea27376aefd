"""The installers' private caches."""
