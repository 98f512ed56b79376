package io.surety.fuzz;

import java.util.List;

/** Code under test. It throws if it meets an input with anything but a result or a clear refusal. */
interface Target {
    /** Valid inputs, to be damaged. */
    List<byte[]> samples();

    void take(byte[] input);
}
