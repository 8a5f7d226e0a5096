"""One short story for each documented outcome. Importing a module registers its stories."""

from . import clocks, edits, interface, jitter, order, uploads

__all__ = ["clocks", "edits", "interface", "jitter", "order", "uploads"]
