"""Random graphs of joins and tasks on real nodes, checked against a brute force."""
