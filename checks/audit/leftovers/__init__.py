"""Has release 0.3.0 leave its faults in a cluster's files, and checks what this build makes of them."""
