package io.surety.server.access;

import io.surety.api.TokenScope;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** What an issued token's scope must cover for a call. Some go by the name of the call's stream or task. */
public enum Reach {
    /** No scope does. */
    NONE,
    /** Any does, since the answer is narrowed to it. */
    ANY,
    READ_SOME,
    READ_NAME,
    READ_STREAM,
    /** A query can mix the rows of all keys. */
    QUERY,
    SEND_SOME,
    SEND_NAME,
    /** A sender's progress speaks for all keys. */
    SEND_EVERY_KEY,
    APPLY_SOME,
    APPLY_NAME;

    boolean isIn(TokenScope scope, String name) {
        return switch (this) {
            case NONE -> false;
            case ANY -> true;
            case READ_SOME -> !scope.read().isEmpty();
            case READ_NAME -> scope.reads(name);
            case READ_STREAM -> scope.reads(name) && scope.hasKeyOf(name);
            case QUERY -> !scope.read().isEmpty() && scope.key() == null;
            case SEND_SOME -> !scope.ingest().isEmpty();
            case SEND_NAME -> scope.sends(name);
            case SEND_EVERY_KEY -> scope.sends(name) && scope.key() == null;
            case APPLY_SOME -> !scope.apply().isEmpty() && scope.key() == null;
            case APPLY_NAME -> scope.applies(name) && scope.key() == null;
        };
    }

    void require(TokenScope scope, String name) {
        if (!isIn(scope, name)) {
            throw refusal(name);
        }
    }

    /** It says the same whether or not anything has the name. */
    SuretyException refusal(String name) {
        return new SuretyException(ErrorCode.FORBIDDEN, "this needs a token " + needed(name));
    }

    private String needed(String name) {
        return switch (this) {
            case NONE, ANY -> "from the cluster's secrets, and not an issued one";
            case READ_SOME -> "that may read";
            case READ_NAME, READ_STREAM -> "that may read " + name;
            case QUERY -> "that may read every key";
            case SEND_SOME -> "that may send readings";
            case SEND_NAME -> "that may send to " + name;
            case SEND_EVERY_KEY -> "that may send every key of " + name;
            case APPLY_SOME -> "that may apply";
            case APPLY_NAME -> "that may apply " + name;
        };
    }
}
