package io.surety.protocol;

import java.util.List;

/** The verdict of every row of a batch. Rows that no run covers were saved. */
public record Verdicts(int rows, List<Run> runs) {
    /** Rows first..last, from 0, that share a verdict other than SAVED. The detail describes the first of them. */
    public record Run(int first, int last, Verdict verdict, String detail) {}

    public int count(Verdict verdict) {
        throw new UnsupportedOperationException();
    }

    public Verdict of(int row) {
        throw new UnsupportedOperationException();
    }

    public byte[] encode() {
        throw new UnsupportedOperationException();
    }

    public static Verdicts decode(byte[] encoded) {
        throw new UnsupportedOperationException();
    }
}
