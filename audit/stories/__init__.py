"""One short story for each documented outcome. Importing a module registers its stories."""

from . import edits, interface, jitter, order

__all__ = ["edits", "interface", "jitter", "order"]
