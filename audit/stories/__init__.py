"""One short story for each documented outcome. Importing a module registers its stories."""

from . import clocks, edits, habits, interface, jitter, limits, order, uploads, yards

__all__ = ["clocks", "edits", "habits", "interface", "jitter", "limits", "order", "uploads", "yards"]
