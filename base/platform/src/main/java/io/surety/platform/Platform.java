package io.surety.platform;

import java.util.random.RandomGenerator;

/** Everything that a node may touch outside its own memory. Core code reaches the world only through this. */
public interface Platform {
    /** The disk loops below this number write the log. */
    int LOG_WRITERS = 8;

    int LOG_FILES_LOOP = LOG_WRITERS;
    int SMALL_FILES_LOOP = LOG_FILES_LOOP + 1;

    Clock clock();

    Cpu cpu();

    /** Safe to use from any loop. */
    RandomGenerator random();

    /** Runs networking, consensus and coordination. Its tasks never block, and never touch the disk after start-up. */
    Loop mainLoop();

    /** One of a fixed set of loops for computing and file access. Equal numbers give the same loop. */
    Loop workerLoop(int number);

    /** One of the loops for forced writes that senders wait for. Each may be blocked by the disk, but never by an operator. */
    Loop diskLoop(int number);

    /** A loop of its own for the control state and the roots, so that many tasks do not make the log's disk seem slow. */
    Loop controlLoop();

    /** A loop of its own for the controller's plans, since every result waits for its commits. */
    Loop controllerLoop();

    /** A loop of its own for encoding and decoding large documents, which would hold up heartbeats or results. */
    Loop documentLoop();

    /** One of a fixed set of loops for writing results, so that a subscriber's first 60,000 rows delay no partition. */
    Loop subscriberLoop(int number);

    /** The most heap that the process may use. */
    long heapBytes();

    /** What that heap is held for. */
    HeapBudget heap();

    Disk disk();

    Network network();

    default StateWatcher stateWatcher() {
        return StateWatcher.NONE;
    }

    /** Makes known an unexpected exception that the node outlives, because the state that it touched is dropped. */
    void reportDefect(String what, RuntimeException cause);
}
