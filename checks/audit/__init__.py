"""A black-box audit: it loads real nodes, injects faults, records what clients saw, and checks the record."""
