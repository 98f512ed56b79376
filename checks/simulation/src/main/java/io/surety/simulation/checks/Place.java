package io.surety.simulation.checks;

import io.surety.reference.Reading;
import io.surety.simulation.history.History;

/** One partition's second. */
record Place(long slide, int partition) {
    /** Where a reading's key belongs at a slide. */
    static Place of(History history, Reading reading, long slide) {
        return new Place(slide, history.layout.partitionOf((Long) reading.key().getFirst(), slide));
    }
}
