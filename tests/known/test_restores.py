"""Restores that do not give back what was saved."""
