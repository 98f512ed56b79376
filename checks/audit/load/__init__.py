"""The clients: what they send and read all goes into the record."""
