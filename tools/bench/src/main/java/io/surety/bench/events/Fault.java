package io.surety.bench.events;

import java.io.IOException;
import java.time.Duration;

/** Something that is ready to go wrong at once, and is put right after a time. */
interface Fault {
    void lastFor(Duration time) throws IOException, InterruptedException;
}
