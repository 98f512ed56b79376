"""Real machines on one host: a process, a network namespace and a disk for each node."""
