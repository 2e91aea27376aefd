"""Installers under `keel run`: what all ecosystems share."""
