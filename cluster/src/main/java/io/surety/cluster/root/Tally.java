package io.surety.cluster.root;

import io.surety.control.ResultHeader;

/** Which partitions' rows a result has, and the readings of its newest slide there, if those were counted. */
record Tally(ResultHeader.Coverage coverage, long slideReadings) {}
