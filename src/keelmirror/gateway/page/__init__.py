"""The gateway's page for developers: their own token, and the packages that they can install."""
