package io.surety.control.catalog;

/**
 * Names one start of a data directory, or of the whole control group. Going back to a copy uses numbers again, and only
 * the random part tells the two histories apart.
 */
public record Token(long number, long random) {
    /** What all had before their first token, and so under earlier releases. */
    public static final Token NONE = new Token(0, 0);

    public Token next(long newRandom) {
        return new Token(number + 1, newRandom);
    }
}
