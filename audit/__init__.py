"""A black-box checker of waypost's promises, which shares no code with the product."""
