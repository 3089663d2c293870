"""Backups, repairs and commands that do not keep their promises."""
