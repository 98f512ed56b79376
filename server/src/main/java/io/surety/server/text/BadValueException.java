package io.surety.server.text;

/** A field cannot be read. The message completes a sentence that starts with its text. */
final class BadValueException extends Exception {
    BadValueException(String predicate) {
        super(predicate, null, false, false);
    }
}
